/* Release of a group's slot while members are absent (src/core/migration/{lease_keeper,slot_request_sender}.cpp
 * and SlotAllocator::is_confirmed).
 *
 * Property: once the slot is released, no kernel has or gets a locator under it.
 *
 * The holders form a binary tree: group 0 revokes its grant, groups 1 and 2 are its children, and the others
 * are nodes. Holders join at any time. An absent holder takes no step. A stale view in which the grant is
 * usable can reach any node at any time, and so can any confirmation that was ever sent. The revoked lease
 * never ends in this model; lease.pml covers expiry. The removal of a locator is a step of its own, and fails
 * for as long as that step is not taken. */
#include "common.pml"

#ifndef NUMBER_OF_NODES
#define NUMBER_OF_NODES 2
#endif
#define GROUP_COUNT 3
#define PARENT ((_pid - 1) / 2)
#define CHILDREN (BIT(2 * _pid + 1) | BIT(2 * _pid + 2))

/* Sets of holders. */
byte working_slots;        /* Has a slot in the working copy of its parent's table. */
byte committed_slots;
byte working_revocations;  /* Has the grant in its `revoked_grants`. */
byte committed_revocations;
byte plain_grants;         /* Was sent a grant without the revocation. */
byte revoking_grants;      /* Was sent a grant with the revocation. */
byte bound;                /* Has a binding whose lease has not ended. */
byte uncommitted_bindings; /* Has published its binding, which a new coordinator would lack. */
byte orphaned;             /* Its new coordinator lacks the binding, so no message names that slot any more. */
byte usable_views;         /* Has published its binding in a view without the revocation. */
byte confirmations_sent;
byte confirmations_received;
byte installed;            /* Has a locator under the revoked grant in its kernel. */
byte inherited;            /* Has such a locator from a previous daemon, not from its current binding. */
bool is_released;

#define UNCONFIRMED_SLOTS (CHILDREN & (working_slots | committed_slots) & ~confirmations_received)
#if defined(IGNORES_ABSENT_HOLDER)
#define IS_CONFIRMED (UNCONFIRMED_SLOTS == 0 || (CHILDREN & confirmations_received) != 0)
#elif defined(CONFIRMS_WITHOUT_CHILDREN)
#define IS_CONFIRMED (_pid != 0 || UNCONFIRMED_SLOTS == 0)
#elif defined(TRUSTS_UNCOMMITTED_EXPIRY)
#define IS_CONFIRMED ((UNCONFIRMED_SLOTS & working_slots) == 0)
#else
#define IS_CONFIRMED (UNCONFIRMED_SLOTS == 0)
#endif
#ifdef CONFIRMS_BEFORE_COMMIT
#define HAS_REVOKED HAS(working_revocations, _pid)
#else
#define HAS_REVOKED HAS(committed_revocations, _pid)
#endif
#ifdef GRANT_OMITS_REVOCATIONS
#define GRANT_HAS_REVOCATION false
#else
#define GRANT_HAS_REVOCATION HAS(committed_revocations, PARENT)
#endif
#if defined(CONFIRMS_INHERITED_LOCATOR)
#define MAY_CONFIRM (!HAS(installed & ~inherited, _pid))
#elif defined(CONFIRMS_BEFORE_REMOVAL)
#define MAY_CONFIRM (!HAS(inherited, _pid))
#else
#define MAY_CONFIRM (!HAS(installed, _pid))
#endif
#ifdef RELEASES_INHERITED_LOCATOR
#define MAY_RELEASE (!HAS(installed & ~inherited, _pid))
#else
#define MAY_RELEASE (!HAS(installed, _pid))
#endif

/* The parent commits a new grant. Messages that name the previous one have no effect any more. */
inline grant_slot() {
  ADD(working_slots, _pid);
  ADD(committed_slots, _pid);
  REMOVE(confirmations_sent, _pid);
  REMOVE(confirmations_received, _pid);
  if
  :: GRANT_HAS_REVOCATION -> ADD(revoking_grants, _pid)
  :: else -> ADD(plain_grants, _pid)
  fi
}

/* A group publishes the binding and the revocations of the reply at once, and commits both in one round. */
inline accept_grant() {
  working_revocations = working_revocations | (revoking_grants & BIT(_pid));
  forget_grant();
  ADD(bound, _pid);
  if
  :: _pid < GROUP_COUNT && !HAS(working_revocations, _pid) -> ADD(usable_views, _pid)
  :: else
  fi;
  uncommitted_bindings = uncommitted_bindings | (BIT(_pid) & (BIT(GROUP_COUNT) - 1))
}

inline forget_grant() {
  REMOVE(plain_grants, _pid);
  REMOVE(revoking_grants, _pid);
  REMOVE(usable_views, _pid);
  REMOVE(uncommitted_bindings, _pid);
  REMOVE(orphaned, _pid);
  REMOVE(bound, _pid)
}

inline free_slot() {
  forget_grant();
  REMOVE(working_slots, _pid);
  REMOVE(committed_slots, _pid);
  REMOVE(confirmations_sent, _pid);
  REMOVE(confirmations_received, _pid)
}

/* An expiry commits only after the lease has ended in every kernel below the holder. */
inline expire_slot() {
  installed = installed & ~(BIT(_pid) | CHILDREN);
  inherited = inherited & installed;
  free_slot()
}

/* The last step is an expiry at a deposed coordinator, while the holder renews at the successor. */
#define HOLDER_STEPS \
  :: d_step { _pid != 0 && !HAS(bound | orphaned | plain_grants | revoking_grants, _pid) -> grant_slot() } \
  :: d_step { HAS(plain_grants | revoking_grants, _pid) -> accept_grant() } \
  :: d_step { HAS(confirmations_sent & working_slots, _pid) -> ADD(confirmations_received, _pid) } \
  :: d_step { HAS(committed_slots, _pid) -> expire_slot() } \
  :: d_step { HAS(working_slots, _pid) -> REMOVE(working_slots, _pid); REMOVE(confirmations_received, _pid) }

active [GROUP_COUNT] proctype Group() {
end:
  do
  HOLDER_STEPS
  :: d_step { _pid == 0 || HAS(committed_revocations, 0) -> ADD(working_revocations, _pid) }
  :: d_step { HAS(working_revocations, _pid) -> ADD(committed_revocations, _pid) }
  :: d_step { HAS(uncommitted_bindings, _pid) ->
       REMOVE(uncommitted_bindings, _pid);
       committed_revocations = committed_revocations | (working_revocations & BIT(_pid)) }
  :: d_step { HAS(bound & ~uncommitted_bindings, _pid) && HAS_REVOKED && IS_CONFIRMED -> ADD(confirmations_sent, _pid) }
#ifdef WITHDRAWS_PUBLISHED_GRANT
  :: d_step { HAS(orphaned, _pid) -> free_slot() }
#endif
  :: d_step { _pid == 0 && HAS_REVOKED && IS_CONFIRMED ->
       is_released = true;
       assert(installed == 0);
       REPORT_WITNESS(HAS(confirmations_received, 1) && HAS(confirmations_received, GROUP_COUNT)) }
  /* A new coordinator starts from the committed table and has no confirmations. */
  :: d_step {
       orphaned = orphaned | (uncommitted_bindings & BIT(_pid));
       bound = bound & ~orphaned;
       REMOVE(uncommitted_bindings, _pid);
       working_slots = working_slots | (committed_slots & CHILDREN);
       working_revocations = working_revocations & (committed_revocations | ~BIT(_pid));
       confirmations_received = confirmations_received & ~CHILDREN }
  od
}

active [NUMBER_OF_NODES] proctype Node() {
end:
  do
  HOLDER_STEPS
  /* The node installs a locator from the oldest view of its group that has the group's binding. */
  :: d_step { HAS(bound, _pid) && HAS(usable_views, PARENT) && !HAS(working_revocations, _pid) ->
       ADD(installed, _pid);
       REMOVE(inherited, _pid);
       assert(!is_released) }
  :: d_step { HAS(installed, _pid) -> REMOVE(installed, _pid); REMOVE(inherited, _pid) }
  :: d_step { HAS(bound, _pid) && HAS(committed_revocations, 0) -> ADD(working_revocations, _pid) }
  :: d_step { HAS(bound & working_revocations, _pid) && MAY_CONFIRM -> ADD(confirmations_sent, _pid) }
  /* The node moves away or abandons its reclaim. Its group then needs no confirmation from it. */
  :: d_step { HAS(bound, _pid) && MAY_RELEASE -> free_slot() }
  /* A restart loses everything but the kernel's locator. The next grant is a reclaim. */
  :: d_step { forget_grant(); REMOVE(working_revocations, _pid); inherited = inherited | (installed & BIT(_pid)) }
  od
}
