/* Grant, renewal, expiry, release and reclaim of slots (src/core/placement/slot_allocator.cpp and
 * src/core/migration/{mover,lease_keeper}.cpp), on a table that is replicated as committee.pml shows.
 *
 * Property: the kernels of two machines never have the same position.
 *
 * Every timer counts down in ticks. A daemon may take no step for any time, which is a pause. Any message
 * ever sent can arrive at any time, repeatedly, or never. Of the send times for one grant only the latest
 * is kept, since an earlier one gives a shorter lease. */
#include "common.pml"

#ifndef SLOT_COUNT
#define SLOT_COUNT 1
#endif
#ifndef MAX_GRANT
#define MAX_GRANT 3
#endif
#if SLOT_COUNT > 2 || MAX_GRANT > 4
#error "the upper limits are SLOT_COUNT 2 and MAX_GRANT 4"
#endif
#define LEASE 2
/* Clock drift and late removal by the kernel, together. */
#define KERNEL_DELAY 1
#ifdef OMITS_REUSE_MARGIN
#define REUSE_DELAY LEASE
#else
#define REUSE_DELAY (LEASE + KERNEL_DELAY)
#endif

typedef Slot {
  byte grant;       /* 0 if the slot is free. */
  byte reuse_timer  /* Not replicated. */
}
Slot slots[2];

/* The messages that name one grant. A timer is the rest of the lease that counts from `send_time`. */
typedef Messages {
  unsigned request_timer : 2;
  unsigned is_released : 1;
  byte replaced_grants;   /* The values of `replaced_grant` in kReclaim requests. */
  byte occupied_replies;  /* The values of `current_grant` in kOccupied replies. */
  byte reply_timers[2]    /* By position. */
}
Messages messages[5];
byte last_grant;

typedef Machine {
  unsigned grant : 3;
  unsigned has_binding : 1;
  unsigned is_reclaiming : 1;
  unsigned position : 1;
  unsigned kernel_timer : 2  /* The kernel has `position` while this is positive. It survives a restart. */
}
Machine machines[2];

#define own machines[_pid]
#define sent messages[own.grant]
#define IS_HELD(id) (slots[0].grant == id || slots[1].grant == id)
#define DECREMENT(timer) timer = (timer > 0 -> timer - 1 : 0)

hidden byte element;

inline forget_grant() {
  sent.occupied_replies = 0;
  sent.request_timer = 0;
  sent.reply_timers[0] = 0;
  sent.reply_timers[1] = 0;
  own.grant = 0;
  own.has_binding = false;
  own.is_reclaiming = false
}

inline install_locator(slot) {
  own.position = (own.has_binding -> own.position : slot);
  own.has_binding = true;
  own.is_reclaiming = false;
  sent.occupied_replies = 0;
#ifdef COUNTS_FROM_REPLY
  own.kernel_timer = LEASE + KERNEL_DELAY;
#else
  own.kernel_timer = sent.reply_timers[slot] + KERNEL_DELAY;
#endif
  assert(machines[1 - _pid].kernel_timer == 0 || machines[1 - _pid].position != own.position);
  REPORT_WITNESS(sent.replaced_grants != 0)
}

#ifdef RECLAIMS_WITHOUT_LOCATOR
#define HAS_LOCATOR true
#else
#define HAS_LOCATOR (own.kernel_timer > KERNEL_DELAY)
#endif
#ifdef IGNORES_RENEWED_POSITION
#define MATCHES_BINDING(slot) true
#else
#define MATCHES_BINDING(slot) (!own.has_binding || own.position == slot)
#endif
#ifdef WITHDRAWS_RECLAIM
#define MAY_WITHDRAW true
#else
#define MAY_WITHDRAW (sent.replaced_grants == 0)
#endif

/* A binding may be renewed after its deadline, as a group's is by a new coordinator. */
#define RECEIVE_LEASE(slot) \
  :: d_step { sent.reply_timers[slot] > 0 && MATCHES_BINDING(slot) -> install_locator(slot) }

#define RECEIVE_OCCUPIED(id) \
  :: d_step { HAS(sent.occupied_replies, id) && HAS_LOCATOR -> ADD(sent.replaced_grants, id) }

active [2] proctype Daemon() {
end:
  do
  :: d_step { own.grant == 0 && last_grant < MAX_GRANT ->
       last_grant++; own.grant = last_grant; own.is_reclaiming = own.kernel_timer > KERNEL_DELAY }
  :: d_step { own.grant != 0 -> sent.request_timer = LEASE }
  RECEIVE_LEASE(0) RECEIVE_LEASE(1)
  /* The coordinator answers kReclaim with kOccupied. */
  :: d_step { own.is_reclaiming && slots[own.position].grant != 0 && !IS_HELD(own.grant) ->
       ADD(sent.occupied_replies, slots[own.position].grant) }
  RECEIVE_OCCUPIED(1) RECEIVE_OCCUPIED(2) RECEIVE_OCCUPIED(3) RECEIVE_OCCUPIED(4)
  /* Release, withdrawal of a request, and restart. */
  :: d_step { own.has_binding -> own.kernel_timer = 0; sent.is_released = true; forget_grant() }
  :: d_step { own.grant != 0 && !own.has_binding && MAY_WITHDRAW -> sent.is_released = true; forget_grant() }
  :: d_step { own.grant != 0 -> forget_grant() }
  od
}

inline renew_lease(slot, id) {
  slots[slot].grant = id;
  slots[slot].reuse_timer = REUSE_DELAY;
  messages[id].reply_timers[slot] = messages[id].request_timer
}

#ifdef RELEASE_OMITS_GRANT
#define MATCHES_RELEASE(slot, id) true
#else
#define MATCHES_RELEASE(slot, id) (slots[slot].grant == id)
#endif

#define RECEIVE_REQUEST(slot, id) \
  :: d_step { id <= last_grant && (slots[slot].grant == id || !IS_HELD(id) && \
              (slots[slot].grant == 0 || HAS(messages[id].replaced_grants, slots[slot].grant))) -> \
       renew_lease(slot, id) } \
  :: d_step { messages[id].is_released && MATCHES_RELEASE(slot, id) -> \
       slots[slot].grant = 0; slots[slot].reuse_timer = 0 }

/* The successive coordinators' handling of one slot. */
active [SLOT_COUNT] proctype Allocator() {
  byte slot = _pid - 2;
end:
  do
  RECEIVE_REQUEST(slot, 1) RECEIVE_REQUEST(slot, 2) RECEIVE_REQUEST(slot, 3) RECEIVE_REQUEST(slot, 4)
  :: d_step { slots[slot].reuse_timer == 0 -> slots[slot].grant = 0 }
  /* A new coordinator takes over. */
  :: d_step { slots[slot].grant != 0 ->
#ifdef SUCCESSOR_KEEPS_TIMER
       /* Its own timer started at an earlier renewal. */
       DECREMENT(slots[slot].reuse_timer)
#else
       slots[slot].reuse_timer = REUSE_DELAY
#endif
     }
#ifdef RENEWS_WITHOUT_QUORUM
  /* A deposed coordinator answers, and its successor's timer keeps running. */
  :: d_step { messages[slots[slot].grant].reply_timers[slot] = messages[slots[slot].grant].request_timer }
#endif
  od
}

active proctype Clock() {
  do
  :: d_step {
       for (element : 1 .. MAX_GRANT) {
         DECREMENT(messages[element].request_timer);
         DECREMENT(messages[element].reply_timers[0]);
         DECREMENT(messages[element].reply_timers[1])
       }
       for (element : 0 .. 1) {
         DECREMENT(slots[element].reuse_timer);
         DECREMENT(machines[element].kernel_timer)
       }
       skip
     }
  od
}
