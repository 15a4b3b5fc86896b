// Any datagram is ignored or gets a response that fits a plain DNS message.
#include <cstdlib>

#include "dns/dns_zones.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const auto query = vento::parse_dns_query({data, size});
  if (!query) return 0;
  std::ignore = vento::parse_reverse_name(query->name);
  if (vento::encode_dns_response(*query, {.record_data = vento::Bytes(16)}).size() > NS_PACKETSZ)
    std::abort();
  return 0;
}
