#include "drivers/membership_driver.hpp"

#include <fmt/format.h>

#include "config/key_text.hpp"
#include "directory/record.hpp"
#include "os/special_prefixes.hpp"

namespace vento {
namespace {

std::string format_announced_prefix(const Ipv6Prefix& prefix) {
  return prefix == kIpv4Space ? "0.0.0.0/0" : format_prefix(prefix);
}

Json describe_problem(const std::string& text) { return text.empty() ? Json() : Json(text); }

}  // namespace

std::string MembershipDriver::find_certificate_error(const Statement& certificate) const {
  if (!certificate.has_valid_signature()) return "its signature is wrong, so the file is damaged";
  const PublicKey public_key = derive_public_key(state_store_.get_state().node_key);
  if (certificate.public_key == public_key) return {};
  return fmt::format("it is for the public key {}, and this router has {}",
                     encode_base64(certificate.public_key), encode_base64(public_key));
}

void MembershipDriver::check_reload(const Config& next_config) const {
  if (next_config.certificate && next_config.certificate != config_.certificate) {
    if (const std::string error = find_certificate_error(*next_config.certificate); !error.empty())
      throw ConfigError(fmt::format("certificate-file: {}: {}", next_config.certificate_file, error));
  }
  if (next_config.key_file.empty() && !next_config.certificate &&
      (config_.certificate || !config_.key_file.empty()))
    throw ConfigError("certificate-file: without it and without key-file, the router would have no neighbor");
}

void MembershipDriver::apply_config(Instant now) {
  node_key_ = state_store_.get_state().node_key;
  if (!file_ && !config_.authorities.empty())
    file_.emplace(now, config_.state_directory, service_.get_store());
  service_.set_config(now, {config_.authorities, config_.certificate ? config_.certificate->bytes : Bytes(),
                            node_key_, !config_.mesh_keys.empty()});
  certificate_error_ = config_.certificate ? find_certificate_error(*config_.certificate) : "";
  if (const std::string problem = describe_certificate_problem(); !problem.empty())
    logger_.log_warning("certificate-file: " + problem);
}

void MembershipDriver::poll(Instant now) {
  if (!file_) return;
  if (state_store_.get_state().node_key != node_key_) {
    // The state directory may have been mounted only now.
    file_->flush_statements();
    apply_config(now);
  }
  file_->poll(now);
  host_report_.has_certificate = config_.certificate && certificate_error_.empty();
  host_report_.requires_certificates = config_.mesh_keys.empty();
  host_report_.revoked_count = service_.get_store().get_revoked_ids().size();
  if (!file_->get_error().empty()) logger_.log_warning("state-dir: " + file_->get_error());
}

void MembershipDriver::flush_statements() {
  if (file_) file_->flush_statements();
}

std::string MembershipDriver::describe_certificate_problem() const {
  if (config_.authorities.empty()) return {};
  if (!config_.certificate)
    return "not set; 'ventoctl enroll' prints a certificate for this router's public key";
  const Statement& certificate = *config_.certificate;
  const TrustStore& store = service_.get_store();
  if (!certificate_error_.empty()) return certificate_error_;
  if (store.is_revoked(derive_key_id(certificate.public_key))) return "this router is revoked";
  if (!store.is_trusted(certificate.authority))
    return fmt::format("its authority {} is not in authorities", encode_base64(certificate.authority));
  for (const Ipv6Prefix& prefix : config_.announced_prefixes) {
    if (!certificate.allows_prefix(prefix))
      return fmt::format("it does not allow the announcement of {}", format_announced_prefix(prefix));
  }
  if (!certificate.prefixes.empty() &&
      !store.get_statements().contains(derive_statement_id(certificate.bytes)))
    return fmt::format("its authority has {} other certificates with prefixes; use another one",
                       kMaxStatementCount);
  return {};
}

Json MembershipDriver::add_revocation(std::string_view text) {
  const Bytes bytes = decode_base64(text).value_or(Bytes());
  switch (service_.get_store().add_statement(bytes)) {
    case TrustStore::Result::kForeign:
      return {{"error", "the authority of --authority-key is not in this router's authorities"}};
    case TrustStore::Result::kInvalid:
      return {{"error", "the revocation list is invalid"}};
    case TrustStore::Result::kFull:
      return {{"error",
               fmt::format("the authority has {} revocation lists; use another one", kMaxStatementCount)}};
    default:
      return Json::object();
  }
}

std::optional<std::string> MembershipDriver::handle_request(std::string_view request) {
  if (constexpr std::string_view kPrefix = "revoke "; request.starts_with(kPrefix))
    return serialize_json(add_revocation(request.substr(kPrefix.size())));
  if (request != "revocations") return std::nullopt;
  flush_statements();
  Json lists = Json::array();
  for (const auto& [id, statement] : service_.get_store().get_statements()) {
    if (!statement.is_certificate()) lists.push_back(encode_base64(statement.bytes));
  }
  Json authorities = Json::array();
  for (const PublicKey& authority : config_.authorities) authorities.push_back(encode_base64(authority));
  return serialize_json({{"authorities", authorities},
                         {"lists", lists},
                         {"storage_error", describe_problem(file_ ? file_->get_error() : "")}});
}

void MembershipDriver::describe_membership(Json& status) const {
  status["public_key"] = encode_base64(derive_public_key(state_store_.get_state().node_key));
  if (config_.authorities.empty()) return;
  status["authority_count"] = config_.authorities.size();
  status["certificate_authority"] =
      config_.certificate ? Json(encode_base64(config_.certificate->authority)) : Json();
  Json prefixes = Json::array();
  for (const Ipv6Prefix& prefix : config_.certificate.value_or(Statement{}).prefixes)
    prefixes.push_back(format_announced_prefix(prefix));
  status["certified_prefixes"] = std::move(prefixes);
  status["certificate_error"] = describe_problem(describe_certificate_problem());
  status["revoked_count"] = service_.get_store().get_revoked_ids().size();
  status["revocation_error"] = describe_problem(file_ ? file_->get_error() : "");
  Json origins = Json::array();
  for (const GatewayId id : service_.list_uncertified_origins())
    origins.push_back(format_address(get_stable_address(id)));
  status["uncertified_gateways"] = std::move(origins);
  status["public_key_operations"] = service_.get_public_key_operation_count();
}

void MembershipDriver::describe_neighbor(NeighborId neighbor, Json& report) const {
  if (config_.authorities.empty()) return;
  const auto [public_key, authority, fault] = links_.get_certification(neighbor);
  report["certificate"] = public_key ? "proven" : fault ? get_reason_name(*fault) : "mesh_key";
  report["public_key"] = public_key ? Json(encode_base64(*public_key)) : Json();
  report["authority"] = public_key ? Json(encode_base64(authority)) : Json();
  // The ID in a handshake is only the neighbor's word.
  if (public_key) report["node_id"] = format_id(derive_key_id(*public_key));
}

}  // namespace vento
