/* Sets of up to eight small integers, stored as bit masks. */
#define BIT(element) (1 << (element))
#define HAS(set, element) (((set) & BIT(element)) != 0)
#define ADD(set, element) set = (set) | BIT(element)
#define REMOVE(set, element) set = (set) & ~BIT(element)

/* With -DWITNESS, fails where `condition` holds. This shows that a passing search is not vacuous. */
#ifdef WITNESS
#define REPORT_WITNESS(condition) assert(!(condition))
#else
#define REPORT_WITNESS(condition) skip
#endif
