/* Grant, renewal, expiry, release and reclaim of slots (src/core/placement/slot_allocator.cpp and
 * src/core/migration/{slot_acquirer,lease_keeper,slot_request_sender}.cpp), on a table that is replicated as
 * committee.pml shows.
 *
 * Property: the kernels of two machines never have the same position.
 *
 * Every timer counts down in ticks. A daemon may take no step for any time, which is a pause. Any message
 * ever sent can arrive at any time, repeatedly, or never. Of the send times for one grant only the latest
 * is kept, since an earlier one gives a shorter lease.
 *
 * Accepting a grant, installing its locator, removing a locator and releasing the grant are separate steps.
 * A move is abandoned if the release follows the acceptance directly. A removal fails for as long as its
 * step is not taken. */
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
  unsigned has_installed : 1;  /* The binding has put its locator into the kernel. */
  unsigned is_reclaiming : 1;
  unsigned reclaim_timer : 2;  /* The rest of the inherited locator's lifetime, even after its removal. */
  unsigned position : 1;       /* Of the binding or the reclaim. */
  byte kernel_timers[2]        /* The kernel has a position while its timer is positive. They survive a restart. */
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
  own.has_installed = false;
  own.is_reclaiming = false;
  own.reclaim_timer = 0;
  own.position = 0
}

inline draw_grant() {
  last_grant++;
  own.grant = last_grant
}

inline accept_grant(slot) {
  own.position = slot;
  own.has_binding = true;
  own.is_reclaiming = false;
  own.reclaim_timer = 0;
  sent.occupied_replies = 0
}

inline install_locator(slot) {
  own.has_installed = true;
#ifdef COUNTS_FROM_REPLY
  own.kernel_timers[own.position] = LEASE + KERNEL_DELAY;
#else
  own.kernel_timers[own.position] = sent.reply_timers[slot] + KERNEL_DELAY;
#endif
  assert(machines[1 - _pid].kernel_timers[own.position] == 0);
  REPORT_WITNESS(sent.replaced_grants != 0)
}

#ifdef RECLAIMS_WITHOUT_LOCATOR
#define INHERITED_LIFETIME(slot) LEASE
#else
#define INHERITED_LIFETIME(slot) (own.kernel_timers[slot] - KERNEL_DELAY)
#endif
#ifdef IGNORES_RENEWED_POSITION
#define MATCHES_BINDING(slot) true
#else
#define MATCHES_BINDING(slot) (own.position == slot)
#endif
#define IS_SLOT_IN_USE (own.kernel_timers[own.position] > 0)
#ifdef WITHDRAWS_RECLAIM
#define MAY_WITHDRAW true
#else
#define MAY_WITHDRAW (!own.is_reclaiming || !IS_SLOT_IN_USE)
#endif
#if defined(RELEASES_INHERITED_LOCATOR)
#define MAY_RELEASE (!IS_SLOT_IN_USE || !own.has_installed)
#elif defined(RELEASES_BEFORE_REMOVAL)
#define MAY_RELEASE (!IS_SLOT_IN_USE || own.has_installed)
#else
#define MAY_RELEASE (!IS_SLOT_IN_USE)
#endif
#ifdef ACCEPTS_OTHER_POSITION
#define MAY_ACCEPT(slot) true
#else
#define MAY_ACCEPT(slot) (sent.replaced_grants == 0 || own.position == slot)
#endif
#define CAN_REQUEST (own.grant == 0 && last_grant < MAX_GRANT)

/* Reclaim, acceptance, installation and removal. A binding may be renewed after its deadline, as a group's
 * is by a new coordinator. */
#define POSITION_STEPS(slot) \
  :: d_step { CAN_REQUEST && INHERITED_LIFETIME(slot) > 0 -> \
       draw_grant(); own.is_reclaiming = true; own.position = slot; own.reclaim_timer = INHERITED_LIFETIME(slot) } \
  :: d_step { sent.reply_timers[slot] > 0 && !own.has_binding && MAY_ACCEPT(slot) -> accept_grant(slot) } \
  :: d_step { sent.reply_timers[slot] > 0 && own.has_binding && MATCHES_BINDING(slot) -> install_locator(slot) } \
  :: d_step { own.kernel_timers[slot] > 0 -> own.kernel_timers[slot] = 0 }

#define RECEIVE_OCCUPIED(id) \
  :: d_step { HAS(sent.occupied_replies, id) && own.reclaim_timer > 0 -> ADD(sent.replaced_grants, id) }

active [2] proctype Daemon() {
end:
  do
  :: d_step { CAN_REQUEST -> draw_grant() }
  :: d_step { own.grant != 0 -> sent.request_timer = LEASE }
  POSITION_STEPS(0) POSITION_STEPS(1)
  /* The coordinator answers kReclaim with kOccupied. */
  :: d_step { own.is_reclaiming && slots[own.position].grant != 0 && !IS_HELD(own.grant) ->
       ADD(sent.occupied_replies, slots[own.position].grant) }
  RECEIVE_OCCUPIED(1) RECEIVE_OCCUPIED(2) RECEIVE_OCCUPIED(3) RECEIVE_OCCUPIED(4)
  /* A reclaim that kUnavailable answers is sent again under its grant, as if the answer had been lost. */
#ifdef REPEATS_WITHDRAWN_RECLAIM
  :: d_step { own.is_reclaiming && MAY_WITHDRAW -> sent.is_released = true }
#endif
  /* Release, withdrawal of a request, and restart. */
  :: d_step { own.has_binding && MAY_RELEASE -> sent.is_released = true; forget_grant() }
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

/* A root passes a request on to its parent (Coordinator::redirect_requests), and may have another parent when
 * the next copy arrives. The slots then belong to two groups, and one grant can get both. */
#ifdef SEPARATE_GROUPS
#define HAS_OTHER_SLOT(id) false
#else
#define HAS_OTHER_SLOT(id) IS_HELD(id)
#endif

#define RECEIVE_REQUEST(slot, id) \
  :: d_step { id <= last_grant && (slots[slot].grant == id || !HAS_OTHER_SLOT(id) && \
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
         DECREMENT(machines[element].reclaim_timer);
         DECREMENT(machines[element].kernel_timers[0]);
         DECREMENT(machines[element].kernel_timers[1])
       }
       skip
     }
  od
}
