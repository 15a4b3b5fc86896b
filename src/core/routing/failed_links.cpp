#include "routing/failed_links.hpp"

#include <algorithm>
#include <set>

namespace vento {

bool FailedLinks::add_link(Instant now, const FailedLink& link) {
  std::erase_if(reports_, [&](const Report& report) { return report.expiry <= now; });
  bool is_confirmed = false;
  for (const Report& report : reports_) {
    if (report.link.suspect != link.suspect) continue;
    if (report.is_confirmed || report.link == link) return false;
    is_confirmed = true;
  }
  if (reports_.size() == kMaxCount) return false;
  reports_.push_back({link, now + kLifetime, is_confirmed});
  return true;
}

bool FailedLinks::is_cause_known(Instant now) const {
  return !reports_.empty() && now < reports_.back().expiry && reports_.size() < kMaxCount;
}

// Links that share an end may have failed together with that node, or with one of its interfaces.
std::size_t FailedLinks::count_faults() const {
  std::set<Incarnation> ends;
  for (const Report& report : reports_) {
    if (!ends.contains(report.link.reporter) && !ends.contains(report.link.suspect))
      ends.insert({report.link.reporter, report.link.suspect});
  }
  return ends.size() / 2;
}

bool FailedLinks::is_affected(Instant now, const Path& path) const {
  return std::ranges::any_of(reports_, [&](const Report& report) {
    if (report.expiry <= now) return false;
    const auto suspect = std::ranges::find(path, report.link.suspect);
    return suspect != path.end() &&
           (report.is_confirmed || (suspect != path.begin() && suspect[-1] == report.link.reporter) ||
            (suspect + 1 != path.end() && suspect[1] == report.link.reporter));
  });
}

}  // namespace vento
