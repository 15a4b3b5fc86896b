#include "dns/dns_message.hpp"

#include <resolv.h>

#include <algorithm>
#include <cstring>

namespace vento {
namespace {

constexpr std::uint16_t kQuestionNamePointer = NS_CMPRSFLGS << 8 | NS_HFIXEDSZ;
constexpr std::uint16_t kEdnsPayloadSize = 1232;
constexpr std::uint16_t kExtendedErrorOption = 15;

HEADER read_header(ByteSpan message) {
  HEADER header{};
  std::memcpy(&header, message.data(), sizeof(header));
  return header;
}

void append_words(Bytes& message, std::initializer_list<std::size_t> words) {
  for (const std::size_t word : words) {
    message.resize(message.size() + NS_INT16SZ);
    ns_put16(word, &message[message.size() - NS_INT16SZ]);
  }
}

}  // namespace

std::optional<DnsQuery> parse_dns_query(ByteSpan message) {
  if (message.size() < NS_HFIXEDSZ || read_header(message).qr != 0) return std::nullopt;
  DnsQuery query{.prefix = {message.begin(), message.begin() + NS_HFIXEDSZ}, .error = ns_r_formerr};
  ns_msg parser{};
  ns_rr record{};
  if (ns_initparse(message.data(), static_cast<int>(message.size()), &parser) < 0 ||
      ns_msg_count(parser, ns_s_qd) != 1 || ns_parserr(&parser, ns_s_qd, 0, &record) < 0) {
    return query;
  }
  const int name_size = dn_skipname(&message[NS_HFIXEDSZ], std::to_address(message.end()));
  query.prefix.assign(message.begin(), message.begin() + NS_HFIXEDSZ + name_size + NS_QFIXEDSZ);
  const bool is_supported = read_header(message).opcode == ns_o_query && ns_rr_class(record) == ns_c_in;
  query.error = is_supported ? ns_r_noerror : ns_r_notimpl;
  query.name = ns_rr_name(record);
  std::ranges::transform(query.name, query.name.begin(),
                         [](unsigned char letter) { return std::tolower(letter); });
  query.type = record.type;
  query.has_edns = ns_parserr(&parser, ns_s_ar, 0, &record) == 0 && record.type == ns_t_opt;
  return query;
}

Bytes encode_dns_response(const DnsQuery& query, const DnsAnswer& answer, Duration time_to_live) {
  const HEADER query_header = read_header(query.prefix);
  HEADER header{};
  header.id = query_header.id;
  header.opcode = query_header.opcode;
  header.rd = query_header.rd;
  header.qr = header.ra = 1;
  header.aa = answer.code == ns_r_noerror || answer.code == ns_r_nxdomain ? 1 : 0;
  header.rcode = answer.code;
  header.qdcount = htons(query.prefix.size() > NS_HFIXEDSZ ? 1 : 0);
  header.ancount = htons(answer.record_data.empty() ? 0 : 1);
  header.arcount = htons(query.has_edns ? 1 : 0);
  Bytes message = query.prefix;
  std::memcpy(message.data(), &header, sizeof(header));
  if (!answer.record_data.empty()) {
    append_words(message, {kQuestionNamePointer, query.type, ns_c_in, 0,
                           static_cast<std::size_t>(time_to_live / 1s), answer.record_data.size()});
    std::ranges::copy(answer.record_data, std::back_inserter(message));
  }
  if (query.has_edns) {
    Bytes options;
    if (!answer.explanation.empty())
      append_words(options, {kExtendedErrorOption, NS_INT16SZ + answer.explanation.size(), 0});
    std::ranges::copy(answer.explanation, std::back_inserter(options));
    message.push_back(0);
    append_words(message, {ns_t_opt, kEdnsPayloadSize, 0, 0, options.size()});
    std::ranges::copy(options, std::back_inserter(message));
  }
  return message;
}

Bytes encode_dns_name(const std::string& name) {
  Bytes encoded(NS_MAXCDNAME);
  encoded.resize(std::max(dn_comp(name.c_str(), encoded.data(), NS_MAXCDNAME, nullptr, nullptr), 0));
  return encoded;
}

}  // namespace vento
