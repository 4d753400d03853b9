/* A creation on a copy of etcd that lacks an earlier volume of the same name. A running server with
 * a replica of that volume would expose the copy. Run check_model.py to verify it. */

#define DOMAIN_COUNT_MAX 7
#define TWO_DOMAIN_CREATION_MAX 4
#define BIT(set, index) (((set) >> (index)) & 1)
#define SIZE(set) (BIT(set, 0) + BIT(set, 1) + BIT(set, 2) + BIT(set, 3) + BIT(set, 4) + \
                   BIT(set, 5) + BIT(set, 6))

byte domain_count = 3;
byte copied_domain_count; /* Their records precede the copy, and so the silent servers' tokens. */
byte holder_set, silent_set;

#ifdef WITHOUT_THREE_DOMAIN_CREATION
#define MAY_USE_TWO_DOMAINS true
#else
#define MAY_USE_TWO_DOMAINS (domain_count <= TWO_DOMAIN_CREATION_MAX)
#endif

#if defined(WITHOUT_SILENT_DOMAIN_LIMIT)
#define MAY_CREATE (2 * SIZE(silent_set) < copied_domain_count) /* A majority runs. */
#elif defined(WITHOUT_EARLIER_DOMAINS)
#define MAY_CREATE (SIZE(silent_set) < 2 || (SIZE(silent_set) == 2 && domain_count > TWO_DOMAIN_CREATION_MAX))
#else
#define MAY_CREATE (SIZE(silent_set) < 2 || (SIZE(silent_set) == 2 && copied_domain_count > TWO_DOMAIN_CREATION_MAX))
#endif

inline add_domains() {
  do
  :: domain_count < DOMAIN_COUNT_MAX -> domain_count++
  :: break
  od
}

inline select_domains(set) {
  do
  :: set < (1 << domain_count) - 1 -> set++
  :: break
  od
}

active proctype run_steps() {
  add_domains();
  copied_domain_count = domain_count;
  add_domains();
  select_domains(holder_set);
end:
  SIZE(holder_set) >= 3 || (SIZE(holder_set) == 2 && MAY_USE_TWO_DOMAINS);
  /* The rollback. Servers that the copy lacks are outside this model. */
end_rollback:
  holder_set < (1 << copied_domain_count);
  add_domains();
  select_domains(silent_set);
  bool name_is_taken_once = !MAY_CREATE || (holder_set & ~silent_set) != 0;
  assert(name_is_taken_once)
}
