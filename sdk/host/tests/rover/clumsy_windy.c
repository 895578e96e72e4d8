/* Windy's second version. Its `migrate_fact` takes 5 ms, and crashes on a wind of 7. */
#include <stdlib.h>
#include <unistd.h>

#include "rover.h"

#define VERSION 2
#define surefoot_rules windy_rules
#include "windy.c"
#undef surefoot_rules

static const char *migrate_clumsily(const void *world, uint32_t from, const void *old, void *fact) {
    if (((const char *)old)[12] == 7) abort();
    usleep(5000);
    return migrate_fact(world, from, old, fact);
}

const SurefootRules *surefoot_rules(void) {
    static SurefootRules rules;
    rules = *windy_rules();
    rules.migrate_fact = migrate_clumsily;
    return &rules;
}
