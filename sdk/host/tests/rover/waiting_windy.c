/* Windy's second version. Its `migrate_fact` makes the directory TRYING, and is slow until GO exists.
 * No one call waits for long, since the watchdog would take that for a loop. */
#include <sys/stat.h>
#include <unistd.h>

#include "rover.h"

#define VERSION 2
#define surefoot_rules windy_rules
#include "windy.c"
#undef surefoot_rules

static const char *migrate_late(const void *world, uint32_t from, const void *old, void *fact) {
    mkdir(TRYING, 0700);
    if (access(GO, F_OK)) usleep(5000);
    return migrate_fact(world, from, old, fact);
}

const SurefootRules *surefoot_rules(void) {
    static SurefootRules rules;
    rules = *windy_rules();
    rules.migrate_fact = migrate_late;
    return &rules;
}
