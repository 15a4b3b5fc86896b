#include "names/messages.hpp"

#include <sodium.h>

namespace vento {

Bytes NameRecord::encode_signed_content() const {
  constexpr std::string_view kDomain = "vento name record";
  NameRecord content = *this;
  content.signature = {};
  std::ranges::copy(kDomain, content.signature.begin());
  return encode_message(content);
}

bool NameRecord::has_valid_signature() const {
  const Bytes content = encode_signed_content();
  return crypto_sign_verify_detached(signature.data(), content.data(), content.size(), public_key.data()) ==
         0;
}

void NameReply::add_record(const NameRecord& record) {
  if (records.size() < kMaxListedOwners &&
      std::ranges::count(records, record.public_key, &NameRecord::public_key) == 0)
    records.push_back(record);
}

}  // namespace vento
