// Keeps the HostReport of the node current.
#pragma once

#include "drivers/gateway_driver.hpp"
#include "os/procfs.hpp"
#include "topology/host_report.hpp"

namespace vento {

class HostMonitor {
 public:
  HostMonitor(HostReport& report, const Config& config, const GatewayDriver& gateway_driver);

  /// It needs no wakeup of its own, since the kernel's poll causes enough.
  void poll(Instant now);

 private:
  HostReport& report_;
  const Config& config_;
  const GatewayDriver& gateway_driver_;
  ProcessorTimes times_;
  Instant next_sample_{};
};

}  // namespace vento
