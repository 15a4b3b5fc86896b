// The control requests about gateway sessions: `gateways`, `clients`, `drain`, `drain-status` and
// `cancel-drain`.
#pragma once

#include "drivers/gateway_driver.hpp"

namespace vento {

/// Returns no value for any other `request`.
std::optional<std::string> handle_gateway_request(std::string_view request, GatewayDriver& driver);

}  // namespace vento
