// Decides what a packet proves about its sender, on a node that has authorities. See docs/membership.md.
#pragma once

#include "link/authenticator.hpp"
#include "link/packet.hpp"

namespace vento::link_detail {

enum class Proof : std::uint8_t {
  /// Anybody can have sent the packet. Like a replay, it can only cause challenges.
  kNone,
  /// A mesh key authenticates it, or the mesh is open.
  kMeshKey,
  /// The holder of a certified key has sent it.
  kCertifiedKey,
};

/// What each end makes of the other's certificate.
struct Credentials {
  Admission admission;
  /// Why the peer says that it refuses this node's certificate.
  CertificateFault refusal = CertificateFault::kNone;

  [[nodiscard]] std::optional<RejectionReason> get_rejection_reason() const;
};

struct Provenance {
  Proof proof = Proof::kMeshKey;
  /// Set if the packet names its sender. With Proof::kCertifiedKey, it then has the keys of that proof.
  std::optional<Credentials> credentials;
  /// The packet may be taken as one of the current session.
  bool fits_session = true;
  /// If set, the packet is dropped.
  std::optional<RejectionReason> rejection;
};

/// The keys of one session. It starts with the proof of its handshake, and can only change from the mesh key
/// to the pair keys, without an interruption.
struct SessionKeys {
  enum class State : std::uint8_t {
    /// This end sends with the mesh key, and accepts the pair key too if it has one.
    kMeshKey,
    /// The peer has shown that it has the pair keys, so this end sends with them.
    kChanging,
    /// A new packet has had the pair key. The mesh key no longer counts.
    kCertified,
  };

  Credentials credentials;
  State state = State::kMeshKey;
  std::optional<TagKey> hello_key;

  /// Returns null for the mesh key.
  [[nodiscard]] const TagKey* get_send_key() const {
    return state == State::kMeshKey ? nullptr : &credentials.admission.keys->send_key;
  }
  /// Returns why a session with these keys and the neighbor `node_id` must end.
  [[nodiscard]] std::optional<RejectionReason> check_keys(const Keyring& keyring, bool has_mesh_key,
                                                          NodeId node_id) const;
  /// Takes the neighbor's `introduction`. Returns true if the neighbor needs a new one in return.
  bool receive_introduction(Instant now, Keyring& keyring, const Introduction& introduction);
};

/// What a node knows about the address from which a packet comes. Either may be null.
struct KnownSender {
  const SessionKeys* session = nullptr;
  /// Those that the latest handshake packet has named.
  const PairKeys* attempt_keys = nullptr;
};

/// `fields` are those of `payload`, with the session ID of a compact packet. A revocation list in the packet
/// is added to the store.
Provenance check_provenance(Instant now, Keyring& keyring, const Authenticator& authenticator,
                            const PeerAddress& sender, const KnownSender& known, ByteSpan payload,
                            const PacketFields& fields);

}  // namespace vento::link_detail
