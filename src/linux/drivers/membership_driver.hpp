// The host's part of certified membership: the settings, the stored statements, and the reports.
#pragma once

#include "control/json.hpp"
#include "log/logger.hpp"
#include "node/node.hpp"
#include "node/trust_service.hpp"
#include "state/state_store.hpp"
#include "state/statement_file.hpp"
#include "topology/host_report.hpp"

namespace vento {

class MembershipDriver {
 public:
  MembershipDriver(Node& node, const Config& config, const StateStore& state_store, Logger& logger)
      : service_(node.get_trust_service()),
        links_(node.get_link_layer()),
        host_report_(node.get_host_report()),
        config_(config),
        state_store_(state_store),
        logger_(logger) {}

  /// Throws ConfigError if the reload would bring a certificate that no neighbor can accept, or leave
  /// neither a certificate nor a mesh key. The router may be reachable only through the mesh.
  void check_reload(const Config& next_config) const;
  void apply_config(Instant now);
  void poll(Instant now);
  [[nodiscard]] Instant get_next_deadline() const { return file_ ? file_->get_next_deadline() : kNever; }
  void flush_statements();

  /// Answers "revocations" and "revoke LIST".
  std::optional<std::string> handle_request(std::string_view request);
  /// Both add fields to a report.
  void describe_membership(Json& status) const;
  void describe_neighbor(NeighborId neighbor, Json& report) const;

 private:
  /// Returns why no neighbor can accept `certificate` from this node, or an empty string.
  [[nodiscard]] std::string find_certificate_error(const Statement& certificate) const;
  /// Returns what is wrong with the configured certificate, or an empty string.
  [[nodiscard]] std::string describe_certificate_problem() const;
  Json add_revocation(std::string_view text);

  TrustService& service_;
  const LinkLayer& links_;
  HostReport& host_report_;
  const Config& config_;
  const StateStore& state_store_;
  Logger& logger_;
  /// The key at the last apply_config.
  NodeKey node_key_{};
  /// The result of find_certificate_error then.
  std::string certificate_error_;
  /// Opened with the first authorities.
  std::optional<StatementFile> file_;
};

}  // namespace vento
