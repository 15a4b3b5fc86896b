#include "link/probe_budget.hpp"

namespace vento::link_detail {

void allocate_probe_budget(Instant now, std::span<Liveness*> links) {
  // Rates are in exchanges per 100 s.
  constexpr Duration kPeriod = 100s;
  constexpr std::int64_t kBaseRate = kPeriod / kBusyProbeInterval;
  const auto is_busy = [now](const Liveness* link) { return link->is_transit_link_busy(now); };
  std::int64_t spare_rate =
      kMaxExchangeRate * (kPeriod / 1s) - kBaseRate * std::ranges::count_if(links, is_busy);
  std::ranges::stable_sort(links, std::greater{},
                           [now](const Liveness* link) { return link->get_user_packet_rate(now); });
  for (Liveness* link : links) {
    link->set_budget_interval(
        std::max(kPeriod / (kBaseRate + std::max<std::int64_t>(spare_rate, 0)), kRapidProbeInterval));
    if (is_busy(link))
      spare_rate -= std::max<std::int64_t>(kPeriod / link->get_busy_interval(now) - kBaseRate, 0);
  }
}

}  // namespace vento::link_detail
