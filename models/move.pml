/* The order of a move's steps (src/core/migration/mover.cpp and src/core/group/waves.cpp).
 *
 * Property: a packet from any member of the destination to a preferred locator of the mover arrives.
 *
 * The mesh is a path: leaf - mover - router - hub - stub. The first two move, and the others are the destination.
 * Each link is an ordered stream with any delay, on which a wave follows the pending route. The stub forwards to
 * the hub by its default hop, unless it still has an `unreachable` route for the previous holder of the position,
 * or coordinates the group. The hub does not send Confirm to the stub if neither can be the case.
 *
 * The members learn of the switch before it is committed, and a successor may publish the previous state again.
 *
 * Announce does not wait for the leaf. The mover routes the leaf's new locator once the leaf's answer has brought
 * the permit, and passes the switch on only then. */
#include "common.pml"

#define ROUTER 0
#define HUB 1
#define STUB 2

/* Sets of members. */
byte has_route;
byte has_wave;
byte has_answered;
bool has_stale_route;    /* At the stub. */
bool is_stub_voter;
bool is_stub_coordinator;
bool is_position_unrouted;  /* SlotReply::is_position_unrouted. */

bool is_announced;
bool is_installed;
bool is_preferred;
bool is_switch_committed;
bool is_drained;

bool is_leaf_announced;  /* The mover has sent it the announcement. */
bool is_leaf_installed;
bool is_leaf_routed;     /* Its answer has arrived. */
bool is_leaf_switched;   /* The mover has sent it the switch. */
bool is_leaf_preferred;

#if defined(IGNORES_PREVIOUS_HOLDER)
#define SKIPS_STUB (!is_stub_voter)
#elif defined(SKIPS_VOTER)
#define SKIPS_STUB is_position_unrouted
#else
#define SKIPS_STUB (is_position_unrouted && !is_stub_voter)
#endif
#ifdef SKIPS_ROUTERS
#define IS_CONFIRMED HAS(has_wave, ROUTER)
#else
#define IS_CONFIRMED HAS(has_answered, ROUTER)
#endif
#ifdef DRAINS_BEFORE_COMMIT
#define MAY_DRAIN true
#else
#define MAY_DRAIN is_switch_committed
#endif
#ifdef SWITCHES_BEFORE_ANNOUNCE
#define IS_ANNOUNCE_COMPLETE true
#else
#define IS_ANNOUNCE_COMPLETE (is_installed && is_leaf_announced)
#endif
#ifdef SWITCHES_LEAF_BEFORE_ANSWER
#define MAY_SWITCH_LEAF true
#else
#define MAY_SWITCH_LEAF is_leaf_routed
#endif

#define STUB_FORWARDS (HAS(has_route, STUB) || !has_stale_route && !is_stub_coordinator)
#define IS_DELIVERED (is_installed && HAS(has_route, ROUTER) && HAS(has_route, HUB) && STUB_FORWARDS)

#define MEMBER_STEPS(member, has_upstream_route, has_upstream_wave) \
  :: d_step { has_upstream_route -> ADD(has_route, member) } \
  :: d_step { has_upstream_wave && HAS(has_route, member) -> ADD(has_wave, member) }

active proctype Move() {
  if
  :: is_position_unrouted = true
  :: has_stale_route = true
  :: skip
  fi;
  if
  :: is_stub_voter = true
  :: skip
  fi;
end:
  do
  /* In a merge, Confirm starts together with Announce. */
  :: is_announced = true
  :: d_step { is_announced -> is_installed = true }
  :: d_step { is_installed -> is_leaf_announced = true }
  :: d_step { is_leaf_announced -> is_leaf_installed = true }
  :: d_step { is_leaf_installed -> is_leaf_routed = true }
  :: d_step { is_preferred && MAY_SWITCH_LEAF -> is_leaf_switched = true }
  :: d_step { is_leaf_switched && is_leaf_installed -> is_leaf_preferred = true }
  :: d_step { is_leaf_preferred -> assert(IS_DELIVERED && is_leaf_routed) }
  MEMBER_STEPS(ROUTER, is_announced, is_announced)
  MEMBER_STEPS(HUB, HAS(has_route, ROUTER), HAS(has_wave, ROUTER))
  MEMBER_STEPS(STUB, HAS(has_route, HUB), HAS(has_wave, HUB) && !SKIPS_STUB)
  :: d_step { HAS(has_wave, STUB) -> ADD(has_answered, STUB) }
  :: d_step { HAS(has_wave, HUB) && (SKIPS_STUB || HAS(has_answered, STUB)) -> ADD(has_answered, HUB) }
  :: d_step { HAS(has_answered, HUB) -> ADD(has_answered, ROUTER) }
  :: has_stale_route = false
  :: d_step { is_stub_voter -> is_stub_coordinator = true }
  :: d_step { IS_CONFIRMED && IS_ANNOUNCE_COMPLETE -> is_preferred = true }
  :: d_step { is_preferred -> is_switch_committed = true }
  :: d_step { !is_switch_committed -> is_preferred = false; assert(!is_drained) }
  :: d_step { is_preferred && MAY_DRAIN -> is_drained = true }
  :: d_step { is_preferred -> assert(IS_DELIVERED); REPORT_WITNESS(!HAS(has_route, STUB) && !is_leaf_installed) }
  od
}
