/* New groups for a burst of joiners (src/core/coordinator/join_planner.cpp and
 * src/core/placement/overflow_groups.cpp). Their slots are granted as in lease.pml, but they may skip Confirm.
 *
 * Property: a remote member of the network that reaches a joiner keeps reaching it. Once no route is in
 * flight, it reaches every joiner that has moved.
 *
 * Two joiners wait at a full level-1 group, whose parent is full too. Each level founds up to one sibling per
 * purpose. The remote member needs the routes to both siblings, which take any time. */
#include "common.pml"

#define JOINER_COUNT 2
/* The purposes, which also index the siblings of a level. */
#define UNROUTED 0
#define ROUTED 1
#define NO_SIBLING 2

/* Sets of joiners. */
byte has_old_route;
byte has_moved;

/* Sets of siblings, for level 1 and level 2. */
byte lower_requested, lower_placed, lower_routed;
byte upper_requested, upper_placed, upper_routed;

byte lower_of[JOINER_COUNT] = NO_SIBLING;
byte upper_of[2] = NO_SIBLING;

#ifdef IGNORES_OLD_ROUTE
#define ACCEPTS_JOINER(sibling, joiner) true
#else
#define ACCEPTS_JOINER(sibling, joiner) (sibling == ROUTED || !HAS(has_old_route, joiner))
#endif
#ifdef IGNORES_PURPOSE
#define ACCEPTS_GROUP(upper, lower) true
#else
#define ACCEPTS_GROUP(upper, lower) (upper == ROUTED || lower == UNROUTED)
#endif
#ifdef SKIPS_EVERY_CONFIRM
#define IS_CONFIRMED(routed, sibling) true
#else
#define IS_CONFIRMED(routed, sibling) (sibling == UNROUTED || HAS(routed, sibling))
#endif

#define HAS_NEW_ROUTE(joiner) (HAS(lower_routed, lower_of[joiner]) && HAS(upper_routed, upper_of[lower_of[joiner]]))
#define IS_QUIESCENT (lower_routed == lower_requested && upper_routed == upper_requested)

#define GRANT_STEP(lower, upper) \
  :: d_step { \
       HAS(lower_requested, lower) && upper_of[lower] == NO_SIBLING && HAS(upper_placed, upper) && \
       ACCEPTS_GROUP(upper, lower) -> upper_of[lower] = upper }

#define SIBLING_STEPS(sibling) \
  :: ADD(lower_requested, sibling) \
  :: ADD(upper_requested, sibling) \
  :: d_step { HAS(upper_requested, sibling) -> ADD(upper_routed, sibling) } \
  :: d_step { HAS(upper_requested, sibling) && IS_CONFIRMED(upper_routed, sibling) -> ADD(upper_placed, sibling) } \
  :: d_step { upper_of[sibling] != NO_SIBLING -> ADD(lower_routed, sibling) } \
  :: d_step { upper_of[sibling] != NO_SIBLING && IS_CONFIRMED(lower_routed, sibling) -> ADD(lower_placed, sibling) } \
  GRANT_STEP(sibling, UNROUTED) \
  GRANT_STEP(sibling, ROUTED)

#define JOIN_STEP(joiner, sibling) \
  :: d_step { \
       !HAS(has_moved, joiner) && HAS(lower_placed, sibling) && ACCEPTS_JOINER(sibling, joiner) -> \
       lower_of[joiner] = sibling; ADD(has_moved, joiner) }

#define JOINER_STEPS(joiner) \
  JOIN_STEP(joiner, UNROUTED) \
  JOIN_STEP(joiner, ROUTED) \
  :: d_step { \
       HAS(has_moved, joiner) -> \
       assert(HAS_NEW_ROUTE(joiner) || !HAS(has_old_route, joiner) && !IS_QUIESCENT); \
       REPORT_WITNESS(!HAS_NEW_ROUTE(joiner)) }

active proctype Burst() {
  select(has_old_route : 0 .. 3);
end:
  do
  SIBLING_STEPS(UNROUTED)
  SIBLING_STEPS(ROUTED)
  JOINER_STEPS(0)
  JOINER_STEPS(1)
  od
}
