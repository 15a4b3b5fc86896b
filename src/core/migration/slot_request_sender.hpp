// The only sender of SlotRequest. It enforces that a node sends no release, withdrawal or revocation
// confirmation for a grant while its kernel may hold a locator under that grant.
#pragma once

#include "placement/messages.hpp"

namespace vento {

class SlotRequestSender {
 public:
  explicit SlotRequestSender(const Services& services)
      : held_locators_(services.held_locators), relay_(services.relay) {}

  /// Sends `request` to the coordinator of its group, without anything that would free a slot in use: such a
  /// release becomes kLeave, and such a withdrawal or confirmation is omitted. The slot then expires.
  void send_request(const Path& path, SlotRequest request, bool is_urgent = false);

 private:
  const HeldLocators& held_locators_;
  Relay& relay_;
};

}  // namespace vento
