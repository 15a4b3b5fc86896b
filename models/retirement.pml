/* Concurrent retirement of connectivity identities in one group (src/core/migration/retirement.cpp).
 *
 * Property: an identity that leaves disconnects no two holders, unless a link failed during its attempt.
 *
 * The route map is arbitrary: an attempt starts at any time, and a probe takes any path. An attempt may be
 * cancelled at any time, which covers timeouts, lost probes, refusals and priority by ID. */
#include "common.pml"

#ifndef HOLDER_COUNT
#define HOLDER_COUNT 2
#endif
#ifndef IDENTITY_COUNT
#define IDENTITY_COUNT 2
#endif
#ifndef MAX_LINK_CHANGES
#define MAX_LINK_CHANGES 1
#endif
/* The holders come first, and holder 0 is the anchor. */
#define NUMBER_OF_NODES (HOLDER_COUNT + IDENTITY_COUNT)
#define HOLDERS (BIT(HOLDER_COUNT) - 1)
#define ANCHOR 0

byte links[NUMBER_OF_NODES];  /* Working links between members. */
byte peers[NUMBER_OF_NODES];  /* An identity's links, and those whose loss it has not detected. */
byte marked;             /* Identities in kRetiring or kRerouting. */
byte exempt;             /* Identities that were marked when a link failed. */
byte departed;
byte link_change_count;
/* For each identity, the peers that have yet to receive its probe, and the nodes that are relaying one.
 * Two probes at one node count as one, because the second can take the same path as the first. */
byte unprobed[NUMBER_OF_NODES];
byte relays[NUMBER_OF_NODES];

hidden byte node, source, pass, component, component_before;

/* Sets `component` to the nodes that `start` reaches without entering `excluded`. */
inline find_component(start, excluded, uses_map) {
  component = BIT(start);
  for (pass : 2 .. NUMBER_OF_NODES) {
    for (node : 0 .. NUMBER_OF_NODES - 1) {
      if
      :: HAS(component, node) -> component = component | links[node] | (uses_map -> peers[node] : 0)
      :: else -> component = component | (uses_map && (peers[node] & component) -> BIT(node) : 0)
      fi;
      component = component & ~(excluded)
    }
  }
}

inline cancel_attempt(identity) {
  REMOVE(marked, identity);
  REMOVE(exempt, identity);
  unprobed[identity] = 0;
  relays[identity] = 0
}

inline start_attempt() {
  ADD(marked, self);
  unprobed[self] = peers[self];
#ifdef TRUSTS_ROUTE_MAP
  /* The best possible map: it shows every mark, and is wrong only about undetected losses. */
  find_component(ANCHOR, marked, true);
  unprobed[self] = peers[self] & ~component
#endif
}

inline leave_group() {
  for (source : 0 .. HOLDER_COUNT - 2) {
    find_component(source, 0, false);
    component_before = component;
    find_component(source, BIT(self), false);
    assert(HAS(exempt, self) || (component & HOLDERS) == (component_before & HOLDERS))
  }
  REPORT_WITNESS((links[self] & HOLDERS) == HOLDERS && !HAS(links[0], 1));
  for (node : 0 .. NUMBER_OF_NODES - 1) { REMOVE(links[node], self) }
  links[self] = 0;
  peers[self] = 0;
  ADD(departed, self);
  cancel_attempt(self)
}

#ifdef RELAYS_WHILE_MARKED
#define ACCEPTS_PROBE(receiver) (receiver != self)
#else
#define ACCEPTS_PROBE(receiver) (!HAS(marked, receiver))
#endif

#define SEND_PROBE(set, element, sender, receiver) \
  :: d_step { HAS(set, element) && HAS(links[sender], receiver) && ACCEPTS_PROBE(receiver) -> \
       REMOVE(set, element); relays[self] = (relays[self] | BIT(receiver)) & ~BIT(ANCHOR) }

#define STEPS_AT(other) \
  :: d_step { HAS(peers[self] & ~links[self], other) -> REMOVE(peers[self], other) } \
  SEND_PROBE(unprobed[self], other, self, other) \
  SEND_PROBE(relays[self], other, other, 0) SEND_PROBE(relays[self], other, other, 1) \
  SEND_PROBE(relays[self], other, other, 2) SEND_PROBE(relays[self], other, other, 3) \
  SEND_PROBE(relays[self], other, other, 4)
#if NUMBER_OF_NODES > 5
#error "STEPS_AT supports a NUMBER_OF_NODES of at most 5"
#endif

proctype Identity(byte self) {
end:
  do
  :: d_step { !HAS(marked, self) && (peers[self] & (peers[self] - 1)) != 0 -> start_attempt() }
  :: d_step { HAS(marked, self) -> cancel_attempt(self) }
  :: d_step { HAS(marked, self) && unprobed[self] == 0 && relays[self] == 0 -> leave_group() }
  /* An identity with at most one peer leaves without probing. */
  :: d_step { !HAS(departed, self) && (peers[self] & (peers[self] - 1)) == 0 -> leave_group() }
  STEPS_AT(0) STEPS_AT(1) STEPS_AT(2) STEPS_AT(3) STEPS_AT(4)
  od
}

inline add_peer(member, peer) {
  ADD(links[member], peer);
  peers[member] = (member < HOLDER_COUNT -> 0 : peers[member] | BIT(peer));
#ifndef IGNORES_NEW_PEER
  cancel_attempt(member)
#endif
}

proctype Link(byte first, second) {
end:
  do
  :: d_step { link_change_count < MAX_LINK_CHANGES && HAS(links[first], second) ->
       link_change_count++;
       REMOVE(links[first], second);
       REMOVE(links[second], first);
       exempt = marked }
  :: d_step { link_change_count < MAX_LINK_CHANGES && !HAS(links[first] | departed, second) &&
              !HAS(departed, first) ->
       link_change_count++;
       add_peer(first, second);
       add_peer(second, first) }
  od
}

/* Starts from every graph on NUMBER_OF_NODES nodes, up to a permutation of the identities. */
init {
  byte first, second;
  bool is_sorted = true;
  atomic {
    for (first : 1 .. NUMBER_OF_NODES - 1) {
      for (second : 0 .. first - 1) {
        if
        :: add_peer(first, second); add_peer(second, first)
        :: skip
        fi
      }
    }
    for (first : HOLDER_COUNT + 1 .. NUMBER_OF_NODES - 1) {
      is_sorted = is_sorted && (links[first - 1] & HOLDERS) <= (links[first] & HOLDERS)
    }
end_permutation:
    is_sorted;
    for (first : 1 .. NUMBER_OF_NODES - 1) {
      for (second : 0 .. first - 1) { run Link(first, second) }
    }
    for (first : HOLDER_COUNT .. NUMBER_OF_NODES - 1) { run Identity(first) }
  }
}
