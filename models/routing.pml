/* Permits for kernel routes (src/core/routing/permit_table.cpp), on a triangle with two nested prefixes.
 *
 * Safety: no packet loops.
 * Liveness: once no message is in flight, the kernels forward as selected, unless the selection has a cycle.
 *
 * The selection is arbitrary, so it covers what moves, default hops and exports select: a node that lacks a
 * new binding or an export has only the shorter prefix, and a default hop is a next hop for that prefix.
 * A withdrawn route that keeps its next hop is one that is deselected later.
 * Each link is a FIFO queue with any delay. A lost adjacency loses its messages, while packets still pass.
 * A restarted daemon inherits the aggregated routes, and has its neighbors' renewals before it changes one. */
#include "common.pml"

#ifndef MAX_CHANGES
#define MAX_CHANGES 2
#endif
#ifndef MAX_LOSSES
#define MAX_LOSSES 0
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 0
#endif
#define SHORT 0
#define LONG 1
/* A route is one of these, or the index of a neighbor. */
#define SINK 3
#define NONE 4
#define INFINITE 63
#define ORIGIN_RANK 48
#define ENTRY(node, prefix) ((node) * 2 + (prefix))
#define RECORD(node, prefix, peer) (ENTRY(node, prefix) * 3 + (peer))
#define LINK(from, to) ((from) * 2 + ((to) > (from) -> (to) - 1 : (to)))
#define QUEUE_SIZE 10
#define RELEASE 0
#define REQUEST 1
#define RENEWAL 2
#define PERMIT 3
/* A release whose sender had not seen the latest permit. The daemon tells by sequence numbers. */
#define CROSSED_RELEASE 4
#define MESSAGE(kind, prefix, rank) ((kind) * 128 + (prefix) * 64 + (rank))
#define MIN(first, second) ((first) < (second) -> (first) : (second))

byte selected[6] = NONE;
byte installed[6] = NONE;
/* Ranks and bounds. 0 is none. */
byte claim_rank[18], claim_bound[18], user_rank[18], user_bound[18];
short queue[6 * QUEUE_SIZE];
byte queue_length[6];
/* The node opposite the lost link, or NONE. */
byte lost_link = NONE;
byte change_count, loss_count, restart_count;

hidden byte node, peer, prefix, other, slot, channel, target, lowest, bound, rank, own_rank, has_users, record;
hidden byte sender, receiver, start, hop, hop_count, has_cycle, is_crossed, settle_link;
hidden short message;

#define IS_UP(first, second) (lost_link != 3 - (first) - (second))
#define HELD_RANK(record) (claim_rank[record] == 0 -> INFINITE : claim_rank[record])
#define LOOKUP(table, node, prefix) \
  ((prefix) == LONG && table[ENTRY(node, LONG)] != NONE -> table[ENTRY(node, LONG)] : table[ENTRY(node, SHORT)])
#define IS_IDLE (queue_length[0] + queue_length[1] + queue_length[2] + queue_length[3] + queue_length[4] + \
                 queue_length[5] == 0)

/* Sends to `peer` about `prefix`. */
inline send_message(kind, value) {
  is_crossed = false;
  channel = LINK(peer, node);
  for (slot : 0 .. queue_length[channel] - 1) {
    message = queue[channel * QUEUE_SIZE + slot];
    if
    :: kind == PERMIT && message == MESSAGE(RELEASE, prefix, 0) ->
      queue[channel * QUEUE_SIZE + slot] = MESSAGE(CROSSED_RELEASE, prefix, 0)
    :: kind == RELEASE && message / 64 == MESSAGE(PERMIT, prefix, 0) / 64 -> is_crossed = true
    :: else -> skip
    fi
  }
  channel = LINK(node, peer);
  assert(queue_length[channel] < QUEUE_SIZE);
  queue[channel * QUEUE_SIZE + queue_length[channel]] = MESSAGE((is_crossed -> CROSSED_RELEASE : kind), prefix, value);
  queue_length[channel]++
}

inline update_entry() {
  lowest = INFINITE;
  bound = INFINITE;
  has_users = false;
  for (peer : 0 .. 2) {
    record = RECORD(node, prefix, peer);
    has_users = has_users || user_rank[record] != 0 || user_bound[record] != 0;
    lowest = MIN(lowest, (user_rank[record] == 0 -> INFINITE : user_rank[record]));
#ifndef KEEPS_OWN_RANK
    bound = MIN(bound, (user_bound[record] == 0 || user_bound[record] == INFINITE -> INFINITE
                                                                                   : user_bound[record] - 1))
#endif
  }
  bound = MIN(bound, lowest);

  target = selected[ENTRY(node, prefix)];
  if
#ifdef FALLS_BACK_EARLY
  :: false
#elif defined(IGNORES_ENCLOSING_ROUTE)
  :: target == NONE && has_users -> target = SINK
#else
  :: target == NONE && has_users -> target = MIN(selected[ENTRY(node, SHORT)], SINK)
#endif
  :: else -> skip
  fi;
  if
#if defined(INSTALLS_WITHOUT_PERMIT)
  :: true -> installed[ENTRY(node, prefix)] = target
#elif defined(IGNORES_RANK)
  :: target >= SINK || claim_rank[RECORD(node, prefix, target)] != 0 -> installed[ENTRY(node, prefix)] = target
#else
  :: target >= SINK || HELD_RANK(RECORD(node, prefix, target)) < lowest ->
    installed[ENTRY(node, prefix)] = target
#endif
  :: else -> skip
  fi;

  for (peer : 0 .. 2) {
    record = RECORD(node, prefix, peer);
    if
    :: peer == node || !IS_UP(node, peer) -> skip
    :: else ->
      if
      :: peer != target && peer != installed[ENTRY(node, prefix)] && claim_rank[record] + claim_bound[record] > 0 ->
        claim_rank[record] = 0;
        claim_bound[record] = 0;
        send_message(RELEASE, 0)
      :: peer == installed[ENTRY(node, prefix)] && HELD_RANK(record) >= lowest && claim_bound[record] == 0 ->
        claim_bound[record] = bound;
        send_message(RENEWAL, bound)
      :: peer == target && HELD_RANK(record) >= bound && claim_bound[record] == 0 &&
         (peer != installed[ENTRY(node, prefix)] || HELD_RANK(record) < lowest) ->
        claim_bound[record] = bound;
        send_message(REQUEST, bound)
      :: else -> skip
      fi
    fi
  }

  for (peer : 0 .. 2) {
    record = RECORD(node, prefix, peer);
    other = installed[ENTRY(node, prefix)];
    bound = MIN(user_bound[record], (user_rank[record] == 0 -> INFINITE : user_rank[record] + 1));
    own_rank = (other < SINK -> HELD_RANK(RECORD(node, prefix, other)) : INFINITE);
    rank = (other == SINK && target == SINK -> MIN(ORIGIN_RANK, bound - 3) : own_rank + 1);
    if
    :: bound != 0 && rank < bound ->
      user_rank[record] = rank;
      user_bound[record] = 0;
      send_message(PERMIT, rank)
    :: else -> skip
    fi
  }
}

inline update_node(index) {
  node = index;
  for (prefix : SHORT .. LONG) { update_entry() }
}

inline deliver_message(index) {
  sender = index / 2;
  receiver = (index % 2 >= sender -> index % 2 + 1 : index % 2);
  message = queue[index * QUEUE_SIZE];
  for (slot : 1 .. QUEUE_SIZE - 1) { queue[index * QUEUE_SIZE + slot - 1] = queue[index * QUEUE_SIZE + slot] }
  queue[index * QUEUE_SIZE + QUEUE_SIZE - 1] = 0;
  queue_length[index]--;
  prefix = message / 64 % 2;
  rank = message % 64;
  record = RECORD(receiver, prefix, sender);
  if
  :: message / 128 == RELEASE -> user_rank[record] = 0; user_bound[record] = 0
  :: message / 128 == CROSSED_RELEASE ->
#ifdef ACCEPTS_CROSSED_RELEASE
    user_rank[record] = 0;
#endif
    user_bound[record] = 0
  :: message / 128 == REQUEST -> user_bound[record] = rank
  :: message / 128 == RENEWAL ->
    user_bound[record] = rank;
#ifndef IGNORES_RENEWAL
    user_rank[record] = MIN((user_rank[record] == 0 -> INFINITE : user_rank[record]), rank - 1);
    installed[ENTRY(receiver, prefix)] = MIN(LOOKUP(installed, receiver, prefix), SINK)
#endif
  :: message / 128 == PERMIT -> claim_rank[record] = rank; claim_bound[record] = 0
  fi;
  update_node(receiver)
}

/* Ends the adjacency in one direction. The users stay. */
inline clear_link(from, to) {
  for (slot : 0 .. QUEUE_SIZE - 1) { queue[LINK(from, to) * QUEUE_SIZE + slot] = 0 }
  queue_length[LINK(from, to)] = 0;
  for (prefix : SHORT .. LONG) {
    record = RECORD(from, prefix, to);
    claim_rank[record] = 0;
    claim_bound[record] = 0;
    user_bound[record] = 0;
#ifdef FORGETS_LOST_USERS
    user_rank[record] = 0
#endif
  }
}

/* Sets `has_cycle` if a packet for either prefix loops. */
inline find_cycle(uses_selection) {
  has_cycle = false;
  for (prefix : SHORT .. LONG) {
    for (start : 0 .. 2) {
      hop = start;
      for (hop_count : 1 .. 3) {
        hop = (hop >= SINK -> hop
                            : (uses_selection -> LOOKUP(selected, hop, prefix) : LOOKUP(installed, hop, prefix)))
      }
      has_cycle = has_cycle || hop < SINK
    }
  }
}

inline check_properties() {
  find_cycle(false);
  assert(!has_cycle);
  find_cycle(true);
  for (prefix : SHORT .. LONG) {
    for (start : 0 .. 2) {
      assert(has_cycle || !IS_IDLE || lost_link != NONE ||
             MIN(LOOKUP(installed, start, prefix), SINK) == MIN(LOOKUP(selected, start, prefix), SINK))
    }
  }
  /* A node forwards by a route that it has not selected, for a user. */
  REPORT_WITNESS(selected[ENTRY(0, LONG)] == NONE && installed[ENTRY(0, LONG)] < SINK)
}

inline settle_nodes() {
  for (start : 0 .. 2) { update_node(start) }
  do
  :: IS_IDLE -> break
  :: else ->
    for (settle_link : 0 .. 5) {
      if
      :: queue_length[settle_link] > 0 -> deliver_message(settle_link)
      :: else -> skip
      fi
    }
  od;
  skip
}

inline select_route(index, which) {
  if
  :: selected[ENTRY(index, which)] = NONE
  :: selected[ENTRY(index, which)] = SINK
  :: selected[ENTRY(index, which)] = (index + 1) % 3
  :: selected[ENTRY(index, which)] = (index + 2) % 3
  fi
}

init {
  byte index, which;
  atomic {
    /* By symmetry, the shorter prefix starts as one of two trees to node 0. */
    selected[ENTRY(0, SHORT)] = SINK;
    selected[ENTRY(1, SHORT)] = 0;
    select(index : 0 .. 1);
    selected[ENTRY(2, SHORT)] = index;
    for (index : 0 .. 2) { select_route(index, LONG) }
    d_step { index = 0; settle_nodes(); check_properties() }
  }
end:
  do
  :: atomic {
      change_count < MAX_CHANGES ->
      select(index : 0 .. 2);
      select(which : SHORT .. LONG);
      select_route(index, which);
      d_step { change_count++; update_node(index); index = 0; which = 0; check_properties() }
    }
  :: atomic {
      !IS_IDLE ->
      select(index : 0 .. 5);
      d_step {
        if
        :: queue_length[index] > 0 -> deliver_message(index); check_properties()
        :: else -> skip
        fi;
        index = 0
      }
    }
  :: atomic {
      loss_count < MAX_LOSSES && lost_link == NONE ->
      select(lost_link : 0 .. 2);
      d_step {
        loss_count++;
        clear_link((lost_link + 1) % 3, (lost_link + 2) % 3);
        clear_link((lost_link + 2) % 3, (lost_link + 1) % 3);
        for (start : 0 .. 2) { update_node(start) }
        check_properties()
      }
    }
  :: d_step {
      lost_link != NONE ->
      lost_link = NONE;
      for (start : 0 .. 2) { update_node(start) }
      check_properties()
    }
  :: atomic {
      restart_count < MAX_RESTARTS && lost_link == NONE ->
      select(index : 0 .. 2);
      d_step {
        restart_count++;
        for (start : 1 .. 2) {
          clear_link(index, (index + start) % 3);
          clear_link((index + start) % 3, index);
          for (prefix : SHORT .. LONG) { user_rank[RECORD(index, prefix, (index + start) % 3)] = 0 }
        }
        if
        :: installed[ENTRY(index, LONG)] == installed[ENTRY(index, SHORT)] -> installed[ENTRY(index, LONG)] = NONE
        :: else -> skip
        fi;
        for (prefix : SHORT .. LONG) { selected[ENTRY(index, prefix)] = installed[ENTRY(index, prefix)] }
        for (start : 0 .. 2) { update_node(start) }
        for (start : 1 .. 2) {
          settle_link = LINK((index + start) % 3, index);
          do
          :: queue_length[settle_link] > 0 -> deliver_message(settle_link)
          :: else -> break
          od;
          skip
        }
        index = 0;
        check_properties()
      }
    }
  od
}
