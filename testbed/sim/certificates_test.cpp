// Meshes with certificates instead of the mesh key. All times are simulated.
#include <gtest/gtest.h>

#include "directory/directory.hpp"
#include "generate/scenario_kinds.hpp"
#include "sim/mesh.hpp"
#include "sim/model_authority.hpp"

namespace vento::sim {
namespace {

constexpr NodeIndex kNodeCount = 60;

class CertifiedMesh : public testing::Test {
 protected:
  CertifiedMesh() {
    mesh.start_hosts();
    mesh.run_until(10s);
  }

  Node& get_node(NodeIndex node) { return *mesh.get_host(node).get_node(); }
  std::size_t count_neighbors(NodeIndex node) {
    return get_node(node).get_link_layer().get_neighbors().size();
  }

  const RunInput input{generate_scenario("cold-start", {.graph = {.node_count = kNodeCount}}),
                       {.has_certificates = true}};
  Mesh mesh{input};
};

TEST_F(CertifiedMesh, RevokingTheLargestHubEndsExactlyItsAdjacenciesEvenBehindIt) {
  NodeIndex hub = 0;
  for (NodeIndex node = 0; node < kNodeCount; ++node)
    hub = count_neighbors(node) > count_neighbors(hub) ? node : hub;
  const NodeId id = derive_key_id(get_node(hub).get_directory().get_signer().get_record().public_key);
  const Statement list = get_model_authority().sign_revocations({id}, {}).at(0);
  mesh.get_host((hub + 1) % kNodeCount).run_command([&](Node& node) {
    node.get_trust_service().get_store().add_statement(list.bytes);
  });
  mesh.run_until(mesh.get_time() + 1s);
  std::vector<std::size_t> expected_counts(kNodeCount);
  for (const ScenarioLink& link : input.scenario.links) {
    if (link.source == hub || link.target == hub) continue;
    ++expected_counts[link.source];
    ++expected_counts[link.target];
  }
  for (NodeIndex node = 0; node < kNodeCount; ++node) {
    EXPECT_TRUE(get_node(node).get_trust_service().get_store().is_revoked(id)) << node;
    EXPECT_EQ(count_neighbors(node), expected_counts[node]) << node;
  }
}

TEST_F(CertifiedMesh, NoRebootedNodeNeedsAPublicKeyOperation) {
  for (NodeIndex node = 0; node < kNodeCount; node += 10) {
    const std::size_t neighbor_count = count_neighbors(node);
    mesh.apply_operation({OperationKind::kPowerOff, {node}});
    mesh.run_until(mesh.get_time() + 20s);
    mesh.apply_operation({OperationKind::kStart, {node}});
    mesh.run_until(mesh.get_time() + 3s);
    EXPECT_EQ(count_neighbors(node), neighbor_count);
    EXPECT_EQ(get_node(node).get_trust_service().get_public_key_operation_count(), 0);
  }
}

}  // namespace
}  // namespace vento::sim
