#include "directory/reboot_announcer.hpp"

#include <fmt/core.h>

#include "group/gateway_routes.hpp"

namespace vento {

void RebootAnnouncer::restore_count(std::uint32_t correspondent_count, bool has_rebooted) {
  stored_count_ = std::min<std::uint32_t>(correspondent_count, kMaxCorrespondents);
  announced_count_ = has_rebooted ? stored_count_ : 0;
}

void RebootAnnouncer::observe_routes(const RouteScope& global_routes) {
  if (recovery_end_ == kNever && announced_count_ != 0)
    endpoint_.context.log_event("reboot_announced",
                                fmt::format("to about {} correspondents", announced_count_));
  recovery_end_ = std::min(recovery_end_, endpoint_.context.now + kRecoveryPeriod);
  if (announced_count_ != 0 && endpoint_.context.has_reached(recovery_end_)) cancel_notice();
  if (std::exchange(route_version_, global_routes.get_version()) == global_routes.get_version()) return;
  const std::vector<RebootNotice> previous = std::exchange(notices_, list_reboot_notices(global_routes));
  for (const RebootNotice& notice : notices_) {
    if (!contains(previous, notice)) resolver_.handle_reboot(notice);
  }
}

bool RebootAnnouncer::update_stored_count() {
  const auto count = static_cast<std::uint32_t>(resolver_.get_correspondent_count());
  const bool has_grown = count >= kMinBusyCorrespondentCount && 7 * count > 8 * stored_count_;
  // After a start, the correspondents have yet to return.
  const bool has_shrunk = 3 * count < 2 * stored_count_ && endpoint_.context.now >= recovery_end_;
  if (has_grown || has_shrunk) stored_count_ = count >= kMinBusyCorrespondentCount ? count : 0;
  return has_grown || has_shrunk;
}

std::optional<RebootNotice> RebootAnnouncer::get_notice() const {
  const RecordSigner& signer = endpoint_.signer;
  if (announced_count_ == 0 || !signer.has_locator() || !signer.is_address_active()) return std::nullopt;
  return RebootNotice{signer.get_id(), endpoint_.context.self, signer.get_record().locator, announced_count_};
}

}  // namespace vento
