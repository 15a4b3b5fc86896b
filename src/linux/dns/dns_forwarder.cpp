#include "dns/dns_forwarder.hpp"

#include <arpa/nameser.h>
#include <net/if.h>

#include <algorithm>
#include <cstring>

#include "base/fair_share.hpp"
#include "os/clock.hpp"
#include "os/files.hpp"

namespace vento {
namespace {

constexpr Duration kNextServerDelay = 1s;
/// Counts from the query to the last server.
constexpr Duration kForwardingTimeout = 4s;
/// More than the queries for one slow name. A later server may not know the names of an earlier one.
constexpr std::uint64_t kSilentServerQueryCount = 8;
constexpr Duration kSilentServerProbeInterval = 5s;
/// With kMaxOpenAttemptCount sockets each, these stay below the usual limit of 1,024 descriptors.
constexpr std::size_t kMaxExchangeCount = 256;
constexpr std::size_t kMaxOpenAttemptCount = 3;
constexpr std::size_t kMaxResolverFileSize = 1 << 16;

std::vector<sockaddr_in6> read_name_servers() {
  std::string text;
  try {
    text = read_file("/etc/resolv.conf", kMaxResolverFileSize);
  } catch (const std::system_error&) {
    return {};
  }
  constexpr std::string_view kKeyword = "\nnameserver";
  text = "\n" + text + "\n";
  std::vector<sockaddr_in6> servers;
  for (std::size_t end = 0; (end = text.find(kKeyword, end)) != std::string::npos;) {
    const std::size_t start = text.find_first_not_of(" \t", end + kKeyword.size());
    end = text.find_first_of(" \t\r\n", start);
    const std::string word = text.substr(start, end - start);
    const std::size_t separator = word.find('%');
    const auto address =
        parse_address(word.find(':') == std::string::npos ? "::ffff:" + word : word.substr(0, separator));
    const InterfaceIndex scope =
        separator == std::string::npos ? 0 : if_nametoindex(word.substr(separator + 1).c_str());
    if (address) servers.push_back(make_ipv6_address(*address, NS_DEFAULTPORT, scope));
  }
  return servers;
}

int get_response_code(ByteSpan response) { return response[3] & 0xf; }

bool is_nxdomain(ByteSpan response) {
  return !response.empty() && get_response_code(response) == ns_r_nxdomain;
}

/// Returns whether another server may have a better answer than `response`.
bool is_server_failure(ByteSpan response, bool includes_nxdomain) {
  const int code = get_response_code(response);
  return code == ns_r_servfail || code == ns_r_notimpl || code == ns_r_refused ||
         (includes_nxdomain && code == ns_r_nxdomain);
}

}  // namespace

DnsForwarder::~DnsForwarder() {
  while (!exchanges_.empty()) end_exchange(exchanges_.begin(), {});
}

DnsForwarder::Result DnsForwarder::forward_query(Instant now, const Ipv6Address& client, ByteSpan query,
                                                 DnsResponseHandler handler) {
  if (!is_within_fair_share(std::ranges::count(exchanges_, client, &Exchange::client), exchanges_.size(),
                            kMaxExchangeCount)) {
    // A silent server may be what fills the table, so one query goes on to the next server early.
    const auto oldest = std::ranges::find_if(exchanges_, [&](const Exchange& exchange) {
      return exchange.client == client && exchange.has_untried_server();
    });
    if (oldest != exchanges_.end()) time_out_attempt(now, oldest);
    return Result::kOverloaded;
  }
  std::vector<sockaddr_in6> servers = read_name_servers();
  std::vector<std::size_t> order = order_servers(now, servers.size());
  const auto exchange = exchanges_.insert(
      exchanges_.end(),
      Exchange{
          client, {query.begin(), query.end()}, std::move(handler), std::move(servers), std::move(order)});
  if (start_attempt(now, exchange)) return Result::kForwarded;
  end_exchange(exchange, {});
  return Result::kNoServer;
}

bool DnsForwarder::start_attempt(Instant now, ExchangeList::iterator exchange) {
  while (exchange->has_untried_server()) {
    const std::size_t index = exchange->server_order[exchange->tried_server_count++];
    FileDescriptor client(socket(AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    set_socket_option(client, IPPROTO_IPV6, IPV6_V6ONLY, 0);
    if (connect_socket(client, exchange->servers[index]) < 0 ||
        send(client.get(), exchange->query.data(), exchange->query.size(), 0) < 0)
      continue;
    const bool is_last = !exchange->has_untried_server();
    std::list<Attempt>& attempts = exchange->attempts;
    if (attempts.size() == kMaxOpenAttemptCount) end_attempt(*exchange, attempts.begin());
    const auto attempt = attempts.insert(attempts.end(), Attempt{std::move(client), index});
    event_loop_.set_watch(attempt->socket.get(), POLLIN,
                          [this, exchange, attempt] { receive_response(exchange, attempt); });
    exchange->deadline =
        now + (is_last && !is_nxdomain(exchange->failure_response) ? kForwardingTimeout : kNextServerDelay);
    return true;
  }
  return false;
}

void DnsForwarder::receive_response(ExchangeList::iterator exchange, std::list<Attempt>::iterator attempt) {
  Bytes buffer(NS_MAXMSG);
  const ssize_t size = recv(attempt->socket.get(), buffer.data(), buffer.size(), 0);
  if (size < 0 && errno == EAGAIN) return;
  const Instant now = read_clock();
  if (size >= 0) {
    const ByteSpan response = ByteSpan(buffer).first(size);
    if (size < NS_HFIXEDSZ || !std::ranges::equal(ByteSpan(exchange->query).first(2), response.first(2)))
      return;
    silences_.erase(attempt->server_index);
    // An earlier server that was skipped may be only slow, and know the name.
    const bool has_skipped_server = std::any_of(
        exchange->server_order.begin() + static_cast<std::ptrdiff_t>(exchange->tried_server_count),
        exchange->server_order.end(), [&](std::size_t index) { return index < attempt->server_index; });
    if (!is_server_failure(response, has_skipped_server)) {
      end_exchange(exchange, response);
      return;
    }
    if (is_nxdomain(response)) remove_later_servers(*exchange, attempt->server_index);
    if (!is_nxdomain(exchange->failure_response))
      exchange->failure_response.assign(response.begin(), response.end());
  }
  end_attempt(*exchange, attempt);
  if (!start_attempt(now, exchange) && exchange->attempts.empty())
    end_exchange(exchange, exchange->failure_response);
}

void DnsForwarder::remove_later_servers(Exchange& exchange, std::size_t server_index) {
  std::vector<std::size_t>& order = exchange.server_order;
  order.erase(std::remove_if(order.begin() + static_cast<std::ptrdiff_t>(exchange.tried_server_count),
                             order.end(), [&](std::size_t index) { return index > server_index; }),
              order.end());
  for (auto next = exchange.attempts.begin(); next != exchange.attempts.end();) {
    if (const auto attempt = next++; attempt->server_index > server_index) end_attempt(exchange, attempt);
  }
}

void DnsForwarder::end_attempt(Exchange& exchange, std::list<Attempt>::iterator attempt) {
  event_loop_.remove_watch(attempt->socket.get());
  exchange.attempts.erase(attempt);
}

void DnsForwarder::end_exchange(ExchangeList::iterator exchange, ByteSpan response) {
  if (!response.empty()) exchange->handler(response);
  while (!exchange->attempts.empty()) end_attempt(*exchange, exchange->attempts.begin());
  exchanges_.erase(exchange);
}

std::vector<std::size_t> DnsForwarder::order_servers(Instant now, std::size_t server_count) {
  std::vector<std::size_t> order;
  std::ptrdiff_t silent_count = 0;
  for (std::size_t index = 0; index < server_count; ++index) {
    Silence& silence = silences_[index];
    if (now < silence.next_probe) {
      order.push_back(index);
      ++silent_count;
      continue;
    }
    if (silence.query_count >= kSilentServerQueryCount) silence.next_probe = now + kSilentServerProbeInterval;
    order.insert(order.end() - silent_count, index);
  }
  return order;
}

void DnsForwarder::time_out_attempt(Instant now, ExchangeList::iterator exchange) {
  ++silences_[exchange->attempts.back().server_index].query_count;
  if (!exchange->has_untried_server()) {
    end_exchange(exchange, exchange->failure_response);
  } else if (!start_attempt(now, exchange)) {
    exchange->deadline += kForwardingTimeout - kNextServerDelay;
  }
}

void DnsForwarder::poll(Instant now) {
  for (auto next = exchanges_.begin(); next != exchanges_.end();) {
    if (const auto exchange = next++; now >= exchange->deadline) time_out_attempt(now, exchange);
  }
}

Instant DnsForwarder::get_next_deadline() const {
  return exchanges_.empty() ? kNever
                            : std::ranges::min_element(exchanges_, {}, &Exchange::deadline)->deadline;
}

}  // namespace vento
