#include "names/name_publisher.hpp"

#include "directory/rendezvous.hpp"

namespace vento {
namespace {

/// A publication waits until the group has been unchanged for this long, so it competes with no join or
/// merge.
constexpr Duration kNamePublicationDelay = 2s;

}  // namespace

const Route* select_name_replica(const Membership& group, std::size_t rank) {
  const std::vector<const Route*> replicas = select_replicas(group, group.id, rank + 1);
  return replicas.empty() ? nullptr : replicas.back();
}

NamePublisher::NamePublisher(Context& context, const GroupSet& groups, Relay& relay,
                             const RecordSigner& signer)
    : context_(context), groups_(groups), relay_(relay), signer_(signer) {
  relay.set_handler<NameRequest>([this](const NameRequest& request, const Path&) {
    update_signature();
    if (request.notice) apply_notice(*request.notice);
    relay_.send_message(request.return_path, record_, {.is_urgent = true});
  });
}

void NamePublisher::set_host_name(const std::string& host_name) {
  record_.host_name = host_name;
  record_.conflicting_owner = 0;
  record_.public_key = {};
  update_signature();
}

void NamePublisher::observe_name(StableId owner, const std::string& host_name) {
  apply_notice(host_name == record_.host_name ? ConflictNotice{host_name, {owner}}
                                              : ConflictNotice{record_.host_name, {}, owner});
}

void NamePublisher::apply_notice(const ConflictNotice& notice) {
  const StableId owner = notice.select_conflicting_owner(record_);
  if (record_.host_name.empty() || std::exchange(record_.conflicting_owner, owner) == owner) return;
  record_.public_key = {};
  const bool was_published = replica_ != 0;
  update_signature();
  const Membership* group = was_published ? find_own_group(groups_, 1) : nullptr;
  if (const Route* replica = group == nullptr ? nullptr : select_name_replica(*group))
    relay_.send_message(replica->path, record_);
}

void NamePublisher::update_signature() {
  if (record_.public_key == signer_.get_record().public_key) return;
  record_.public_key = signer_.get_record().public_key;
  ++record_.sequence;
  record_.signature = signer_.sign_content(record_.encode_signed_content());
  replica_ = 0;
  group_version_ = {};
}

void NamePublisher::poll() {
  const Membership* group = record_.sequence == 0 ? nullptr : find_own_group(groups_, 1);
  if (group == nullptr) return;
  update_signature();
  const std::pair version(group->handle, group->routes.get_forwarding_version());
  if (std::exchange(group_version_, version) != version)
    next_publication_ = context_.now + kNamePublicationDelay;
  if (!context_.has_reached(next_publication_)) return;
  next_publication_ = kNever;
  const Route* replica = select_name_replica(*group);
  if (replica != nullptr && std::exchange(replica_, replica->value) != replica->value)
    relay_.send_message(replica->path, record_);
}

}  // namespace vento
