#include "group/census.hpp"

namespace vento {
namespace {

template <typename Value>
void add_missing_values(std::vector<Value>& target, const std::vector<Value>& values) {
  for (const Value value : values) {
    if (target.size() < kMaxDestinationsPerScope && !contains(target, value)) target.push_back(value);
  }
}

void add_part(CensusPart& total, const CensusPart& part) {
  std::vector<std::uint32_t> sizes(std::max(total.sizes.size(), part.sizes.size()));
  for (std::size_t sample = 0; sample < sizes.size(); ++sample)
    sizes[sample] = total.get_size(sample) + part.get_size(sample);
  total.sizes = std::move(sizes);
  add_missing_values(total.entry_nodes, part.entry_nodes);
  add_missing_values(total.positions, part.positions);
  total.former_count += part.former_count;
  total.node_count += part.node_count;
  total.intact_samples &= part.intact_samples;
  total.link_end_count += part.link_end_count;
  total.link_end_sum += part.link_end_sum;
  total.uncertain_samples |= part.uncertain_samples;
}

bool is_unknown(const CensusPart& part) { return contains(part.entry_nodes, kUnknownEntryNode); }

std::size_t to_sample(Duration age) {
  return std::min<std::size_t>(std::max(age, Duration{}) / kCensusSampleInterval, kCensusSampleCount - 1);
}

std::uint64_t get_failure_samples(const std::vector<CensusPart>& parts) {
  std::uint64_t mask = 0;
  for (const CensusPart& part : parts) mask |= ~part.intact_samples;
  return mask;
}

std::int64_t get_total_size(const std::vector<CensusPart>& parts, std::size_t sample) {
  std::int64_t size = 0;
  for (const CensusPart& part : parts) size += part.get_size(sample);
  return size;
}

std::vector<std::size_t> list_compared_samples(const std::vector<CensusPart>& parts, Duration max_age) {
  const std::uint64_t mask = get_failure_samples(parts);
  std::vector<std::size_t> samples;
  for (std::size_t sample = 0; sample <= to_sample(max_age); ++sample) {
    if ((mask >> sample & 1) != 0) samples.push_back(sample);
  }
  if (samples.empty()) samples.push_back(0);
  return samples;
}

}  // namespace

std::uint32_t CensusPart::get_size(std::size_t sample) const {
  return sizes.empty() ? former_count : sizes[std::min(sample, sizes.size() - 1)];
}

void merge_part(std::vector<CensusPart>& parts, CensusPart part) {
  std::erase_if(parts, [&](const CensusPart& other) {
    if (std::ranges::find_first_of(other.entry_nodes, part.entry_nodes) == other.entry_nodes.end())
      return false;
    add_part(part, other);
    return true;
  });
  parts.push_back(std::move(part));
  if (parts.size() > kMaxCensusParts)
    parts.erase(std::ranges::min_element(parts, {}, &CensusPart::former_count));
}

bool has_link_failure(const std::vector<CensusPart>& parts, Duration min_age) {
  return get_failure_samples(parts) >> to_sample(min_age) != 0;
}

bool has_all_link_ends(const std::vector<CensusPart>& parts) {
  std::uint64_t sum = 0;
  for (const CensusPart& part : parts) sum += part.link_end_sum;
  return sum == 0 && std::ranges::any_of(parts, &CensusPart::link_end_count);
}

std::int64_t get_peak_size(const std::vector<CensusPart>& parts) {
  std::int64_t peak_size = 0;
  for (std::size_t sample = 0; sample < kCensusSampleCount; ++sample)
    peak_size = std::max(peak_size, get_total_size(parts, sample));
  return peak_size;
}

LargestPart find_largest_part(const std::vector<CensusPart>& parts, Incarnation coordinator,
                              Duration max_age) {
  const std::vector<std::size_t> samples = list_compared_samples(parts, max_age);
  const auto largest = std::ranges::max_element(parts, {}, [&](const CensusPart& part) {
    std::uint64_t size_sum = 0;
    for (const std::size_t sample : samples) size_sum += part.get_size(sample);
    return std::tuple(!is_unknown(part), size_sum, contains(part.entry_nodes, coordinator), part.node_count);
  });
  if (largest == parts.end() || is_unknown(*largest)) return {};
  const auto unknown = std::ranges::find_if(parts, is_unknown);
  LargestPart result{&*largest, largest->get_size(samples.front())};
  for (const std::size_t sample : samples) {
    const std::uint32_t size = largest->get_size(sample);
    const std::uint32_t unknown_size = unknown != parts.end() ? unknown->get_size(sample) : 0;
    const auto may_be_larger = [&](const CensusPart& other) {
      return &other != result.part && !is_unknown(other) && other.get_size(sample) > 0 &&
             other.get_size(sample) + unknown_size > size;
    };
    if (std::ranges::any_of(parts, may_be_larger)) return {};
    // Several of the other parts may have been one.
    if (unknown != parts.end() && (unknown->uncertain_samples >> sample & 1) != 0 &&
        2 * std::int64_t{size} < get_total_size(parts, sample))
      return {};
    result.min_size = std::min(result.min_size, size);
  }
  return result;
}

}  // namespace vento
