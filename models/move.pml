/* The order of a move's steps (src/core/migration/mover.cpp and src/core/group/waves.cpp).
 *
 * Property: a packet from any member of the destination to a preferred locator of the mover arrives. After a short
 * Confirm, a member that has no default hop may depend on the old locator until the drain.
 *
 * The mesh is a path: leaf - mover - router - hub - stub. The first two move, and the others are the destination.
 * Each link is an ordered stream with any delay, on which a wave follows the pending route. The stub forwards to
 * the hub by its default hop, unless it still has an `unreachable` route for the previous holder of the position,
 * or coordinates the group. The hub does not send Confirm to the stub if neither can be the case.
 *
 * In a merge, a short Confirm ends at the coordinator, which is the router or the hub. A hub behind it forwards by its
 * default hop, unless that link is saturated or the hub has been elected since. A full wave then precedes the drain.
 * The border node originates the route, and starts the short Confirm, before the announcement.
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
byte has_short_wave;
byte has_stale_route;
byte coordinator;
bool is_short;             /* WaveRequest::ends_at_coordinator. */
bool is_hub_dropping;      /* Its link is saturated, or it has been elected. */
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
#define IS_FULLY_CONFIRMED HAS(has_wave, ROUTER)
#else
#define IS_FULLY_CONFIRMED HAS(has_answered, ROUTER)
#endif
#ifdef ENDS_BEFORE_COORDINATOR
#define IS_CONFIRMED (IS_FULLY_CONFIRMED || HAS(has_short_wave, ROUTER))
#else
#define IS_CONFIRMED (IS_FULLY_CONFIRMED || HAS(has_short_wave, coordinator))
#endif
#ifdef SHORTENS_AFTER_PREVIOUS_HOLDER
#define MAY_SHORTEN true
#else
#define MAY_SHORTEN is_position_unrouted
#endif
#if defined(DRAINS_AFTER_SHORT_CONFIRM)
#define MAY_DRAIN is_switch_committed
#elif defined(DRAINS_BEFORE_COMMIT)
#define MAY_DRAIN IS_FULLY_CONFIRMED
#else
#define MAY_DRAIN (is_switch_committed && IS_FULLY_CONFIRMED)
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

#define STUB_FORWARDS (HAS(has_route, STUB) || !HAS(has_stale_route, STUB) && !is_stub_coordinator)
#define HUB_FORWARDS (HAS(has_route, HUB) || coordinator != HUB && !HAS(has_stale_route, HUB) && !is_hub_dropping)
#define IS_DELIVERED (is_installed && HAS(has_route, ROUTER) && HUB_FORWARDS && STUB_FORWARDS)
#define IS_REACHABLE (IS_DELIVERED || is_short && !is_drained && (is_hub_dropping || is_stub_coordinator))

#define MEMBER_STEPS(member, has_upstream_route, has_upstream_wave) \
  :: d_step { has_upstream_route -> ADD(has_route, member) } \
  :: d_step { has_upstream_wave && HAS(has_route, member) -> ADD(has_wave, member) }

active proctype Move() {
  if
  :: is_position_unrouted = true
  :: has_stale_route = BIT(HUB) | BIT(STUB)
  :: skip
  fi;
  if
  :: coordinator = ROUTER
  :: coordinator = HUB
  fi;
  if
  :: MAY_SHORTEN -> is_short = true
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
  :: d_step { is_leaf_preferred -> assert(IS_REACHABLE && is_leaf_routed) }
  MEMBER_STEPS(ROUTER, (is_announced || is_short), is_announced)
  MEMBER_STEPS(HUB, HAS(has_route, ROUTER), HAS(has_wave, ROUTER))
  MEMBER_STEPS(STUB, HAS(has_route, HUB), HAS(has_wave, HUB) && !SKIPS_STUB)
  :: d_step { HAS(has_wave, STUB) -> ADD(has_answered, STUB) }
  :: d_step { HAS(has_wave, HUB) && (SKIPS_STUB || HAS(has_answered, STUB)) -> ADD(has_answered, HUB) }
  :: d_step { HAS(has_answered, HUB) -> ADD(has_answered, ROUTER) }
  :: d_step { is_short && HAS(has_route, ROUTER) -> ADD(has_short_wave, ROUTER) }
  :: d_step { coordinator == HUB && HAS(has_short_wave, ROUTER) && HAS(has_route, HUB) -> ADD(has_short_wave, HUB) }
  :: REMOVE(has_stale_route, HUB)
  :: REMOVE(has_stale_route, STUB)
  :: is_hub_dropping = true
  :: d_step { is_stub_voter -> is_stub_coordinator = true }
  :: d_step { IS_CONFIRMED && IS_ANNOUNCE_COMPLETE -> is_preferred = true }
  :: d_step { is_preferred -> is_switch_committed = true }
  :: d_step { !is_switch_committed -> is_preferred = false; assert(!is_drained) }
  :: d_step { is_preferred && MAY_DRAIN -> is_drained = true }
  :: d_step { is_preferred -> assert(IS_REACHABLE); REPORT_WITNESS(!HAS(has_route, HUB) && !is_leaf_installed) }
  od
}
