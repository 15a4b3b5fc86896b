// For tests: the LookupForwarder of one node, and what its neighbors receive.
#pragma once

#include "directory/lookup_forwarder.hpp"
#include "group/test_layers.hpp"

namespace vento {

struct TestForwarder : TestLayers {
  explicit TestForwarder(std::size_t neighbor_count = 1) : TestLayers(neighbor_count) {
    relay.add_neighbor(neighbor);
  }

  /// Runs the forwarder and the link for `duration`, and returns the envelopes that have arrived.
  std::vector<Envelope> take_envelopes(Duration duration) {
    for (; duration > 0s; duration -= 5ms) {
      forwarder.poll();
      network.run_for(5ms);
      context.now += 5ms;
    }
    std::vector<Envelope> envelopes;
    for (auto& host : network.hosts) {
      for (const Bytes& message : std::exchange(host.messages[Priority::kDirectory], {}))
        envelopes.push_back(decode_message<Envelope>(message).value_or(Envelope{}));
    }
    return envelopes;
  }

  /// The same with one Search for each branch, in either format.
  std::vector<Search> take_searches(Duration duration) {
    std::vector<Search> searches;
    for (const Envelope& envelope : take_envelopes(duration)) {
      if (envelope.type == Search::kType) {
        searches.push_back(decode_message<Search>(envelope.payload).value_or(Search{}));
        continue;
      }
      const auto batch = decode_message<LookupBatch>(envelope.payload).value_or(LookupBatch{});
      for (const RoutedSearch& search : batch.searches) {
        for (const SearchBranch& branch : search.branches)
          searches.push_back(branch.make_search(search.query));
      }
    }
    return searches;
  }

  DirectoryEndpoint endpoint{context, {{1}, context.self, context.now}};
  KernelTable kernel_table{context, daemon, links, groups, {}};
  LookupForwarder forwarder{endpoint, links, groups, kernel_table, relay};
};

}  // namespace vento
