// Usage: revocation_bench SCENARIO SEED LISTED_COUNT HOLDERS START_S [THREAD_COUNT]
// Simulates SCENARIO with certificates, and without a CPU limit in the cold start. At time 0 the HOLDERS have
// LISTED_COUNT revocations: "all" nodes, or those of the "island" of the first node. From START_S after time
// 0, one node after another revokes a distant leaf. A START_S beyond the duration gives the figures without
// that.
#include <fmt/core.h>

#include "directory/directory.hpp"
#include "sim/model_authority.hpp"
#include "sim/simulation.hpp"

namespace vento::sim {
namespace {

class Revoker {
 public:
  Revoker(Simulation& simulation, std::size_t listed_count, bool lists_everywhere, Duration delay)
      : simulation_(simulation), mesh_(simulation.get_mesh()), revoked_count_(listed_count), delay_(delay) {
    std::vector<NodeId> ids(listed_count);
    for (NodeId& id : ids) id = random_.draw_id();
    const std::vector<bool> is_holder = list_first_island();
    const std::vector<Statement> lists = get_model_authority().sign_revocations(ids, {});
    for (NodeIndex node = 0; node < is_holder.size(); ++node) {
      if (lists_everywhere || is_holder[node]) mesh_.get_host(node).store_statements(lists);
    }
    timer_.set_deadline(Mesh::kStartInterval);
  }

 private:
  static constexpr Duration kPollInterval = 20ms;

  [[nodiscard]] std::vector<bool> list_first_island() const {
    std::vector<bool> is_member(mesh_.get_hosts().size());
    is_member[0] = true;
    for (bool has_grown = true; std::exchange(has_grown, false);) {
      for (const ScenarioLink& link : mesh_.get_scenario().links) {
        if (link.up && is_member[link.source] != is_member[link.target])
          has_grown = is_member[link.source] = is_member[link.target] = true;
      }
    }
    return is_member;
  }

  Node* draw_node(std::size_t min_neighbor_count, std::size_t max_neighbor_count) {
    while (true) {
      drawn_index_ = random_.draw_below(mesh_.get_hosts().size());
      Node* node = mesh_.get_host(drawn_index_).get_node();
      const std::size_t count = node != nullptr ? node->get_link_layer().get_neighbors().size() : 0;
      if (count >= min_neighbor_count && count <= max_neighbor_count) return node;
    }
  }

  void revoke_leaf() {
    const NodeId id = derive_key_id(draw_node(1, 1)->get_directory().get_signer().get_record().public_key);
    revoked_nodes_.insert(drawn_index_);
    fmt::print("revoking node {}\n", mesh_.get_scenario().nodes[drawn_index_].id);
    TrustStore& store = draw_node(1, SIZE_MAX)->get_trust_service().get_store();
    const Statement list = get_model_authority().sign_revocations({id}, store.list_statements()).at(0);
    mesh_.get_host(drawn_index_).run_command([&](Node&) { store.add_statement(list.bytes); });
    ++revoked_count_;
    start_ = mesh_.get_time();
    is_spreading_ = true;
    printed_percent_ = 0;
  }

  void print_progress() {
    std::size_t count = 0;
    std::size_t informed_count = 0;
    for (NodeIndex index = 0; index < mesh_.get_hosts().size(); ++index) {
      Node* node = mesh_.get_host(index).get_node();
      if (node == nullptr || revoked_nodes_.contains(index)) continue;
      ++count;
      informed_count +=
          node->get_trust_service().get_store().get_revoked_ids().size() >= revoked_count_ ? 1 : 0;
    }
    for (const std::size_t percent : {50, 90, 100}) {
      if (percent <= printed_percent_ || 100 * informed_count < percent * count) continue;
      printed_percent_ = percent;
      fmt::print("{}% of {} nodes have {} revocations after {:.2f} s\n", percent, count, revoked_count_,
                 std::chrono::duration<double>(mesh_.get_time() - start_).count());
      std::fflush(stdout);
    }
    is_spreading_ = printed_percent_ < 100;
  }

  void poll() {
    timer_.set_deadline(mesh_.get_time() + kPollInterval);
    const std::optional<Duration> time_zero = simulation_.get_time_zero();
    if (!time_zero) return;
    if (start_ == Duration{}) {
      const std::vector<ScenarioEvent>& events = mesh_.get_scenario().events;
      start_ = *time_zero + (events.empty() ? Duration{} : events.front().at);
    }
    if (mesh_.get_time() < start_) return;
    if (is_spreading_) print_progress();
    if (!is_spreading_ && mesh_.get_time() >= *time_zero + delay_) revoke_leaf();
  }

  Simulation& simulation_;
  Mesh& mesh_;
  Random random_{1};
  std::size_t revoked_count_;
  Duration delay_;
  /// The time of the first event, and then that of the latest revocation.
  Duration start_{};
  bool is_spreading_ = true;
  std::size_t printed_percent_ = 0;
  NodeIndex drawn_index_ = 0;
  std::set<NodeIndex> revoked_nodes_;
  Timer timer_{mesh_.get_scheduler(), [this] { poll(); }};
};

int run_benchmark(const std::vector<std::string>& arguments) {
  RunInput input = load_run_input(arguments.at(1));
  input.settings.has_unlimited_cold_start = input.settings.has_certificates = true;
  input.settings.seed = std::stoull(arguments.at(2));
  if (arguments.size() > 6) input.settings.thread_count = std::stoul(arguments[6]);
  Simulation simulation(std::move(input));
  const Revoker revoker(simulation, std::stoul(arguments.at(3)), arguments.at(4) == "all",
                        std::chrono::milliseconds(std::llround(1000 * std::stod(arguments.at(5)))));
  const Report report = simulation.run_scenario();
  for (const char* key : {"passed", "reachable_s", "settled_s", "undelivered_packet_count"})
    fmt::print("{} {}\n", key, report.value(key, Report()).dump());
  // The checker takes a revoked leaf for a connected one.
  for (const auto& [name, promise] : report.at("promises").items()) {
    for (const Report& violation : promise.at("violations")) fmt::print("{}: {}\n", name, violation.dump());
  }
  return 0;
}

}  // namespace
}  // namespace vento::sim

int main(int argument_count, char** arguments) {
  try {
    return vento::sim::run_benchmark({arguments, arguments + argument_count});
  } catch (const std::exception& error) {
    fmt::print(stderr,
               "usage: revocation_bench SCENARIO SEED LISTED_COUNT HOLDERS START_S [THREAD_COUNT]: {}\n",
               error.what());
    return 2;
  }
}
