// The replies of the control socket that need answers from other nodes. None waits for them: a client repeats
// its request while the "state" of the reply is "pending".
//
//   name NAME            Resolves the name of a node.
//   start-trace LOCATOR  Returns a "token".
//   trace TOKEN          Returns the links of that trace.
//   start-topology       Starts or joins a collection.
//   topology OFFSET      Returns the next node reports of the collection.
#pragma once

#include "node/node.hpp"

namespace vento {

/// Returns no value for any other request.
std::optional<std::string> build_mesh_report(std::string_view request, Node& node);

}  // namespace vento
