#include "traffic/locator_exchange.hpp"

#include "support/system.hpp"

namespace vento::lab {

LocatorExchange::LocatorExchange(Worker& worker, LocatorTable& locators)
    : worker_(worker), locators_(locators), socket_(worker.get_context()) {
  const Json& config = worker.get_config().at("exchange");
  if (config.is_null()) return;
  const auto parse_endpoint = [&](const Json& address) {
    return asio::ip::udp::endpoint(asio::ip::make_address(address.get<std::string>()), config.at("port"));
  };
  for (const Json& subscriber : config.at("subscribers")) {
    subscribers_[subscriber.at("node")].push_back(parse_endpoint(subscriber.at("address")));
  }
  for (const ScenarioNodeId node : config.at("remote_targets")) newest_times_us_[node] = INT64_MIN;
  socket_ = asio::ip::udp::socket(worker.get_context(), parse_endpoint(config.at("address")));
  socket_.non_blocking(true);
  set_receive_buffer_size(socket_.native_handle(), 1 << 22);
  receive_messages<Announcement>(socket_, std::bind_front(&LocatorExchange::handle_announcement, this));
}

void LocatorExchange::publish_locator(ScenarioNodeId node) {
  const auto subscribers = subscribers_.find(node);
  if (subscribers == subscribers_.end()) return;
  const Ipv6Address locator = locators_.get_preferred_locator(node).value_or(Ipv6Address{});
  const Announcement announcement{node, static_cast<std::int64_t>(worker_.get_time() * 1e6), locator,
                                  locators_.get_stable_address(node).value_or(Ipv6Address{})};
  for (const auto& endpoint : subscribers->second) {
    std::error_code ignored_error;
    socket_.send_to(asio::buffer(&announcement, sizeof announcement), endpoint, 0, ignored_error);
  }
}

void LocatorExchange::publish_all_locators() {
  for (const auto& [node, endpoints] : subscribers_) publish_locator(node);
}

void LocatorExchange::handle_announcement(const Announcement& announcement) {
  const auto newest = newest_times_us_.find(announcement.node);
  if (newest == newest_times_us_.end() || announcement.time_us < newest->second) return;
  newest->second = announcement.time_us;
  if (announcement.locator != Ipv6Address{})
    locators_.set_remote_locator(announcement.node, announcement.locator);
  if (announcement.stable_address != Ipv6Address{})
    locators_.set_stable_address(announcement.node, announcement.stable_address);
}

}  // namespace vento::lab
