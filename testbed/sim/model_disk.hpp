// The state file of one machine.
#pragma once

#include <optional>

#include "base/random.hpp"
#include "trust/statement.hpp"

namespace vento::sim {

struct ModelDisk {
  /// Stands for the node key. A daemon that finds none creates one.
  std::optional<NodeId> node_id;
  Bytes restart_hint;
  /// The `node_id` that was last copied from another machine. No daemon reads it.
  std::optional<NodeId> cloned_node_id;
  /// The content of the TrustStore when the daemon last exited.
  std::vector<Statement> statements;
};

/// Flips a bit of the hint, truncates it, or replaces it with random bytes and loses the key. No checksum
/// is modeled, so the protocol core sees the damaged hint.
void corrupt_disk(ModelDisk& disk, Random& random);

}  // namespace vento::sim
