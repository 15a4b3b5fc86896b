#include "viewer/html_report.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <cerrno>
#include <cstring>
#include <fstream>
#include <nlohmann/json.hpp>

#include "viewer/page_template.hpp"

namespace vento {

using PageJson = nlohmann::ordered_json;

void HtmlReport::add_entry(const RecordEntry& entry) {
  if (has_ended_) return;
  current_time_ = std::max(current_time_, entry.time);
  history_.add_entry(current_time_, entry.body);

  if (const auto* flow = std::get_if<FlowEntry>(&entry.body); flow != nullptr && !flow->is_stable) {
    sent_packets_.add_sample(current_time_, flow->sent_count);
    lost_packets_.add_sample(current_time_, flow->lost_count);
  } else if (const auto* control = std::get_if<ControlEntry>(&entry.body)) {
    const ScenarioLink& link = scenario_.links[control->link];
    const std::size_t direction = control->node == link.source ? 0 : 1;
    if (link.rate_kbit > 0)
      control_bytes_[control->link][direction].add_sample(current_time_, control->byte_count);
  } else if (const auto* event = std::get_if<EventEntry>(&entry.body)) {
    if (events_.size() < event_capacity_) {
      events_.emplace_back(current_time_, *event);
    } else {
      ++omitted_event_count_;
    }
  } else if (const auto* operation = std::get_if<Operation>(&entry.body)) {
    operations_.emplace_back(current_time_, *operation);
  } else if (const auto* run = std::get_if<RunEntry>(&entry.body)) {
    run_ = *run;
  } else if (std::holds_alternative<TimeZeroEntry>(entry.body) && !time_zero_) {
    time_zero_ = current_time_;
    event_capacity_ = events_.size() + kEventLimit;
  } else if (std::holds_alternative<EndEntry>(entry.body)) {
    has_ended_ = true;
  }
}

PageJson HtmlReport::build_bridge_data() const {
  if (control_bytes_.empty()) return nullptr;
  const auto& [link, directions] = *std::ranges::max_element(control_bytes_, {}, [](const auto& item) {
    return item.second[0].get_total() + item.second[1].get_total();
  });
  return {{"link", link},
          {"source_bytes", directions[0].get_bins(current_time_)},
          {"target_bytes", directions[1].get_bins(current_time_)}};
}

PageJson HtmlReport::build_page_data(const PageJson& report) const {
  // Strings, because a JavaScript number cannot hold every 64-bit ID.
  std::vector<std::string> node_ids;
  node_ids.reserve(scenario_.nodes.size());
  for (const ScenarioNode& node : scenario_.nodes) node_ids.push_back(std::to_string(node.id));

  PageJson links = PageJson::array();
  for (const ScenarioLink& link : scenario_.links) {
    links.push_back(
        {{"source", link.source}, {"target", link.target}, {"up", link.up}, {"rate_kbit", link.rate_kbit}});
  }
  PageJson operations = PageJson::array();
  for (const auto& [time, operation] : operations_) {
    std::vector<LinkIndex> link_indexes(operation.links.size());
    std::ranges::transform(operation.links, link_indexes.begin(), &DirectedLink::link);
    operations.push_back({{"time", to_page_time(time)},
                          {"name", get_operation_name(operation.kind)},
                          {"nodes", operation.nodes},
                          {"links", link_indexes}});
  }
  PageJson events = PageJson::array();
  for (const auto& [time, event] : events_) {
    events.push_back(
        {{"time", to_page_time(time)}, {"node", event.node}, {"kind", event.kind}, {"detail", event.detail}});
  }
  return {{"runner", run_.runner},
          {"daemon", run_.daemon},
          {"time_zero", to_page_time(time_zero_.value_or(Duration{}))},
          {"end_time", to_page_time(current_time_)},
          {"node_ids", node_labels_.empty() ? node_ids : node_labels_},
          {"links", std::move(links)},
          {"history", history_.to_json()},
          {"operations", std::move(operations)},
          {"events", std::move(events)},
          {"omitted_event_count", omitted_event_count_},
          {"bin_width", to_page_time(TimeSeries::get_bin_width(current_time_))},
          {"sent_packets", sent_packets_.get_bins(current_time_)},
          {"lost_packets", lost_packets_.get_bins(current_time_)},
          {"bridge", build_bridge_data()},
          {"report", report}};
}

std::string HtmlReport::format_page(const PageJson& report) const {
  const auto serialize_value = [](const PageJson& value) {
    return value.dump(-1, ' ', true, PageJson::error_handler_t::replace);
  };
  std::string data = serialize_value(build_page_data(report));
  // A copy of the graph would double the memory that a router needs.
  if (graph_ != nullptr) data.insert(data.size() - 1, R"(,"graph":)" + serialize_value(*graph_));
  // JSON has '<' only inside strings. Without it, no string can close the script element that holds the data.
  boost::replace_all(data, "<", "\\u003c");
  return boost::replace_first_copy(std::string(kPageTemplate), "{{run_data}}", data);
}

void HtmlReport::write_page(const std::filesystem::path& path, const PageJson& report) const {
  const std::string page = format_page(report);
  std::ofstream file(path, std::ios::binary);
  file << page;
  file.close();
  if (!file)
    throw InputError(fmt::format("--html: cannot write {}: {}", path.string(), std::strerror(errno)));
}

}  // namespace vento
