// DNS queries and responses. The C library's resolver functions parse the messages and encode the names.
#pragma once

#include <arpa/nameser.h>

#include <optional>
#include <string>

#include "base/types.hpp"

namespace vento {

struct DnsQuery {
  /// In lowercase, without the final dot.
  std::string name;
  std::uint16_t type = 0;
  /// The header and the question as they were received.
  Bytes prefix;
  /// If not ns_r_noerror, the query is unsupported, and only `prefix` is set.
  ns_rcode error = ns_r_noerror;
  bool has_edns = false;
};

struct DnsAnswer {
  ns_rcode code = ns_r_noerror;
  /// The data of one record of the query's type, or empty.
  Bytes record_data;
  /// For the extended error option (RFC 8914).
  std::string explanation;
};

/// Returns no value for a response or a truncated header, which must not be answered.
std::optional<DnsQuery> parse_dns_query(ByteSpan message);
Bytes encode_dns_response(const DnsQuery& query, const DnsAnswer& answer, Duration time_to_live = {});
/// Returns no bytes if `name` is invalid.
Bytes encode_dns_name(const std::string& name);

}  // namespace vento
