#include "link/provenance.hpp"

namespace vento::link_detail {
namespace {

RejectionReason add_fault(RejectionReason first_reason, CertificateFault fault) {
  return static_cast<RejectionReason>(static_cast<int>(first_reason) + static_cast<int>(fault) - 1);
}

class ProvenanceCheck {
 public:
  ProvenanceCheck(Keyring& keyring, const Authenticator& authenticator, const PeerAddress& sender,
                  const KnownSender& known, ByteSpan payload, const PacketFields& fields)
      : keyring_(keyring),
        authenticator_(authenticator),
        sender_(sender),
        known_(known),
        payload_(payload),
        fields_(fields),
        session_id_(fields.type == PacketType::kCompact ? fields.session_id : 0) {}

  [[nodiscard]] Provenance check_channel_packet() const {
    const bool is_accept = fields_.type == PacketType::kAccept;
    const SessionKeys* session = known_.session;
    const PairKeys* session_keys = session != nullptr ? session->credentials.admission.keys.get() : nullptr;
    if (has_pair_tag(session_keys, payload_)) {
      return {Proof::kCertifiedKey, is_accept ? std::optional(session->credentials) : std::nullopt};
    }
    // Another member may have begun a handshake from this address, and can see the tokens of the session.
    if (is_accept && has_pair_tag(known_.attempt_keys, payload_))
      return {.proof = Proof::kCertifiedKey, .fits_session = false};
    if (!has_mesh_tag()) return {.proof = Proof::kNone, .fits_session = false};
    return {.fits_session = session == nullptr || session->state != SessionKeys::State::kCertified};
  }

  [[nodiscard]] Provenance check_hello() const {
    if (has_mesh_tag()) return {.credentials = find_credentials()};
    if (known_.session != nullptr && known_.session->hello_key && !fields_.introduction.empty() &&
        has_tag(*known_.session->hello_key, sender_.second, get_proven_part()))
      return {Proof::kCertifiedKey, known_.session->credentials};
    return {Proof::kNone, find_credentials(), false, find_rejection()};
  }

  Provenance check_challenge(Instant now) {
    const Introduction introduction = decode_introduction();
    if (!introduction.revocation_list.empty())
      keyring_.receive_revocation(now, sender_.first, introduction.revocation_list);
    const Credentials credentials{introduction.certificate.empty()
                                      ? keyring_.find_admission(introduction.key_id)
                                      : keyring_.admit_certificate(now, sender_.first, introduction),
                                  introduction.refusal};
    if (introduction.has_proof && has_pair_tag(credentials.admission.keys.get(), get_proven_part()))
      return {Proof::kCertifiedKey, credentials};
    if (credentials.admission.fault != CertificateFault::kRevoked && has_mesh_tag())
      return {Proof::kMeshKey, credentials};
    return {Proof::kNone, credentials, false, find_rejection()};
  }

 private:
  [[nodiscard]] bool has_mesh_tag() const {
    return authenticator_.has_mesh_key() &&
           authenticator_.verify_packet(sender_.second, payload_, session_id_);
  }
  [[nodiscard]] bool has_pair_tag(const PairKeys* keys, ByteSpan bytes) const {
    return keys != nullptr && keyring_.check_keys(*keys) == CertificateFault::kNone &&
           has_tag(keys->receive_key, sender_.second, bytes, session_id_);
  }
  /// The proof ends the last field, and so directly precedes the tag of the mesh key.
  [[nodiscard]] ByteSpan get_proven_part() const { return payload_.first(payload_.size() - kTagSize); }

  [[nodiscard]] Introduction decode_introduction() const {
    if (fields_.introduction.size() < kTagSize) return {};
    return decode_message<Introduction>(fields_.introduction.first(fields_.introduction.size() - kTagSize))
        .value_or(Introduction{});
  }

  [[nodiscard]] std::optional<Credentials> find_credentials() const {
    Admission admission = keyring_.find_admission(decode_introduction().key_id);
    if (admission.key_id == 0) return std::nullopt;
    return Credentials{std::move(admission)};
  }

  /// Returns why no certified handshake can follow an unauthenticated hello or challenge.
  [[nodiscard]] std::optional<RejectionReason> find_rejection() const {
    if (fields_.introduction.empty())
      return authenticator_.has_mesh_key() ? RejectionReason::kOtherKey : RejectionReason::kNoCertificate;
    if (!keyring_.has_certificate()) return RejectionReason::kOwnCertificateMissing;
    return std::nullopt;
  }

  Keyring& keyring_;
  const Authenticator& authenticator_;
  const PeerAddress& sender_;
  const KnownSender& known_;
  ByteSpan payload_;
  const PacketFields& fields_;
  std::uint64_t session_id_;
};

}  // namespace

std::optional<RejectionReason> Credentials::get_rejection_reason() const {
  if (admission.fault != CertificateFault::kNone)
    return add_fault(RejectionReason::kBadCertificate, admission.fault);
  if (refusal != CertificateFault::kNone) return add_fault(RejectionReason::kOwnCertificateBad, refusal);
  return std::nullopt;
}

std::optional<RejectionReason> SessionKeys::check_keys(const Keyring& keyring, bool has_mesh_key,
                                                       NodeId node_id) const {
  if (keyring.is_revoked()) return RejectionReason::kOwnKeyRevoked;
  if (state != State::kMeshKey)
    return Credentials{{.fault = keyring.check_keys(*credentials.admission.keys)}}.get_rejection_reason();
  // A holder of the mesh key can claim any ID, so this stops only a router that runs unchanged.
  const TrustStore& store = keyring.get_store();
  if (store.is_revoked(node_id) || store.is_revoked(credentials.admission.key_id))
    return RejectionReason::kRevoked;
  return has_mesh_key ? std::nullopt : std::optional(RejectionReason::kNoCertificate);
}

bool SessionKeys::receive_introduction(Instant now, Keyring& keyring, const Introduction& introduction) {
  Admission admission = keyring.admit_certificate(now, std::nullopt, introduction);
  Admission& current = credentials.admission;
  // Once the pair keys are in use, only a certificate for the same key replaces the first.
  const bool is_changed = (admission.keys != current.keys || admission.fault != current.fault) &&
                          (state == State::kMeshKey ||
                           (admission.keys && admission.keys->public_key == current.keys->public_key));
  if (is_changed) current = std::move(admission);
  credentials.refusal = introduction.refusal;
  if (const auto key = current.keys ? keyring.open_hello_key(*current.keys, introduction) : std::nullopt) {
    hello_key = key;
    state = std::max(state, State::kChanging);
  }
  return is_changed;
}

Provenance check_provenance(Instant now, Keyring& keyring, const Authenticator& authenticator,
                            const PeerAddress& sender, const KnownSender& known, ByteSpan payload,
                            const PacketFields& fields) {
  ProvenanceCheck check(keyring, authenticator, sender, known, payload, fields);
  Provenance provenance = fields.type == PacketType::kHello       ? check.check_hello()
                          : fields.type == PacketType::kChallenge ? check.check_challenge(now)
                                                                  : check.check_channel_packet();
  if (!has_handshake_fields(fields.type)) return provenance;
  if (provenance.proof == Proof::kMeshKey && keyring.get_store().is_revoked(fields.handshake.node_id))
    return {Proof::kNone, Credentials{{nullptr, CertificateFault::kRevoked, fields.handshake.node_id}},
            false};
  if (keyring.is_revoked())
    return {Proof::kNone, Credentials{.refusal = CertificateFault::kRevoked}, false, provenance.rejection};
  return provenance;
}

}  // namespace vento::link_detail
