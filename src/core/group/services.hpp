// The lower layers of one node, as the placement and migration protocols use them.
#pragma once

#include "group/held_locators.hpp"
#include "group/relay.hpp"
#include "group/waves.hpp"

namespace vento {

struct Services {
  Context& context;
  const DaemonState& daemon;
  GroupSet& groups;
  Waves& waves;
  Relay& relay;
  const HeldLocators& held_locators;
};

}  // namespace vento
