#include "reports/host_monitor.hpp"

namespace vento {
namespace {

constexpr Duration kProcessorSampleInterval = 10s;

}  // namespace

HostMonitor::HostMonitor(HostReport& report, const Config& config, const GatewayDriver& gateway_driver)
    : report_(report), config_(config), gateway_driver_(gateway_driver) {
  report_.version = VENTO_VERSION;
}

void HostMonitor::poll(Instant now) {
  report_.location = config_.location;
  report_.is_gateway = gateway_driver_.announces_default_route();
  const SessionDriver& sessions = gateway_driver_.get_session_driver();
  report_.gateway_id = sessions.get_client(false).get_session().gateway_id;
  if (report_.gateway_id == 0) report_.gateway_id = sessions.get_client(true).get_session().gateway_id;
  if (now < next_sample_) return;
  next_sample_ = now + kProcessorSampleInterval;
  try {
    const ProcessorTimes previous = std::exchange(times_, read_processor_times());
    // The kernel's count of the time that waits for I/O can decrease.
    const std::uint64_t busy_time = times_.busy - previous.busy;
    const std::uint64_t idle_time = std::max(times_.idle, previous.idle) - previous.idle;
    report_.cpu_percent =
        static_cast<std::uint8_t>(100 * busy_time / std::max<std::uint64_t>(busy_time + idle_time, 1));
  } catch (const std::system_error&) {
    // A lack of descriptors is reported elsewhere, and the previous value stays.
    return;
  }
}

}  // namespace vento
