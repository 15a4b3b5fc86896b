// For tests: the hosts of a Network with certificates.
#pragma once

#include "link/test_network.hpp"
#include "trust/test_authority.hpp"

namespace vento::link_test {

/// Does for each host what TrustService does for a node, but passes introductions directly.
class MemberNetwork : public Network {
 public:
  using Network::Network;

  /// Gives the running link layer of `host` a new keyring with a valid certificate.
  trust_test::Router& enroll_host(Host& host, bool has_mesh_key = false) {
    auto router = std::make_unique<trust_test::Router>(host.interface.mac_address[1]);
    if (!has_mesh_key) host.link->set_mesh_keys({});
    host.link->apply_keyring(now, router->keyring);
    return *(routers_[&host] = std::move(router));
  }

  /// Requires an adjacency between `left` and `right`.
  void exchange_introductions() {
    for (int round = 0; round < 2; ++round) {
      for (auto [sender, receiver] : {std::pair(&left, &right), {&right, &left}})
        receiver->link->receive_introduction(receiver->neighbor,
                                             sender->link->make_introduction(sender->neighbor));
    }
  }

  trust_test::Router& get_router(const Host& host) { return *routers_.at(&host); }

 private:
  std::map<const Host*, std::unique_ptr<trust_test::Router>> routers_;
};

}  // namespace vento::link_test
