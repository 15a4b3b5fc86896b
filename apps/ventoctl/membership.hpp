// The commands that use the private key of an authority. Each throws std::invalid_argument for a bad
// argument.
#pragma once

#include "commands.hpp"
#include "control/json.hpp"

namespace vento {

/// Each returns one value, under the name that its JSON output has.
Json generate_authority_key();
Json read_authority_public_key(const Invocation& invocation);
Json enroll_router(const Invocation& invocation);
/// Throws std::runtime_error unless the daemon has applied and stored the revocations.
Json revoke_routers(const Invocation& invocation);

}  // namespace vento
