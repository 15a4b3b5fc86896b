#include "directory/record.hpp"

#include <sodium.h>

#include <boost/integer/mod_inverse.hpp>
#include <boost/multiprecision/cpp_int.hpp>
#include <string_view>

namespace vento {
namespace {

constexpr int kIdSize = 7;

StableId read_id(const std::uint8_t* bytes) {
  StableId id = 0;
  for (int index = 0; index < kIdSize; ++index) id = id << 8 | bytes[index];
  return id;
}

}  // namespace

Ipv6Prefix get_stable_prefix(StableId id) {
  Ipv6Prefix prefix{kStableSpace.address, 64};
  for (int index = kIdSize; index >= 1; --index, id >>= 8)
    prefix.address[index] = static_cast<std::uint8_t>(id);
  return prefix;
}

Ipv6Address get_stable_address(StableId id) {
  Ipv6Address address = get_stable_prefix(id).address;
  address.back() = 1;
  return address;
}

std::optional<StableId> parse_stable_id(const Ipv6Address& address) {
  if (!kStableSpace.contains({address, 128})) return std::nullopt;
  return read_id(&address[1]);
}

StableId derive_stable_id(const PublicKey& public_key) {
  std::array<std::uint8_t, 16> hash{};
  crypto_generichash(hash.data(), hash.size(), public_key.data(), public_key.size(), nullptr, 0);
  return read_id(hash.data());
}

// The map of RFC 7748: u = (1 + y) / (1 - y) = 2 / (1 - y) - 1. The conversion of libsodium also checks the
// subgroup, which doubles the cost of an agreement. X25519 is safe for any u, so it needs no such check.
std::optional<PublicKey> convert_public_key(PublicKey public_key) {
  using Integer = boost::multiprecision::int512_t;
  const Integer prime = (Integer(1) << 255) - 19;
  // The sign of x.
  public_key.back() &= 0x7f;
  Integer y;
  import_bits(y, public_key.rbegin(), public_key.rend());
  const Integer denominator = (2 * prime + 1 - y) % prime;
  if (denominator == 0) return std::nullopt;
  const Integer u = (2 * boost::integer::mod_inverse(denominator, prime) - 1) % prime;
  PublicKey exchange_key{};
  export_bits(u, exchange_key.begin(), 8, false);
  return exchange_key;
}

Bytes LocatorRecord::encode_content() const {
  constexpr std::string_view kDomain = "vento locator record";
  LocatorRecord content = *this;
  content.signature = {};
  std::ranges::copy(kDomain, content.signature.begin());
  return encode_message(content);
}

bool LocatorRecord::has_valid_signature() const {
  const Bytes content = encode_content();
  return crypto_sign_verify_detached(signature.data(), content.data(), content.size(), public_key.data()) ==
         0;
}

RecordSigner::RecordSigner(const NodeKey& key, Incarnation incarnation, Instant start_time)
    : record_{.incarnation = incarnation}, start_time_(start_time) {
  set_key(key);
}

void RecordSigner::set_key(const NodeKey& key) {
  crypto_sign_seed_keypair(record_.public_key.data(), secret_key_.data(), key.data());
  crypto_sign_ed25519_sk_to_curve25519(exchange_key_.data(), secret_key_.data());
  crypto_kdf_derive_from_key(ticket_key_.data(), ticket_key_.size(), 1, "vtticket", key.data());
  id_ = record_.get_owner();
  if (has_locator()) sign_record(record_);
}

void RecordSigner::set_locator(const Ipv6Address& locator) {
  record_.locator = locator;
  ++record_.sequence;
  sign_record(record_);
}

LocatorRecord RecordSigner::make_answer(Instant now, std::uint64_t nonce) const {
  LocatorRecord answer = record_;
  answer.nonce = nonce;
  answer.uptime = get_key_age(now);
  return answer;
}

LocatorRecord RecordSigner::sign_answer(Instant now, std::uint64_t nonce) const {
  LocatorRecord answer = make_answer(now, nonce);
  sign_record(answer);
  return answer;
}

void RecordSigner::sign_record(LocatorRecord& record) const {
  record.signature = sign_content(record.encode_content());
}

std::array<std::uint8_t, 64> RecordSigner::sign_content(ByteSpan content) const {
  std::array<std::uint8_t, 64> signature{};
  crypto_sign_detached(signature.data(), nullptr, content.data(), content.size(), secret_key_.data());
  return signature;
}

std::optional<SecretKey> RecordSigner::agree_on_key(const PublicKey& public_key) const {
  const std::optional<PublicKey> peer_key = convert_public_key(public_key);
  SecretKey shared_key{};
  if (!peer_key || crypto_box_beforenm(shared_key.data(), peer_key->data(), exchange_key_.data()) != 0)
    return std::nullopt;
  return shared_key;
}

}  // namespace vento
