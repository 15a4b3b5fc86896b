// What every check reads and writes.
#pragma once

#include "check/mesh_state.hpp"
#include "check/verdict.hpp"

namespace vento {

/// The kind of address to which the packets of a flow are sent.
enum class AddressKind : std::uint8_t { kLocator, kStable };

struct CheckContext {
  const MeshState& mesh;
  const RunClock& clock;
  Verdicts& verdicts;
};

}  // namespace vento
