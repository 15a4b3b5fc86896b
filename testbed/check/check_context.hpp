// What every check reads and writes.
#pragma once

#include "check/mesh_state.hpp"
#include "check/verdict.hpp"

namespace vento {

struct CheckContext {
  const MeshState& mesh;
  const RunClock& clock;
  Verdicts& verdicts;
};

}  // namespace vento
