/* Bumper's state and input. The input is laid out as Hockey's is. */
#ifndef BUMPER_H
#define BUMPER_H

#include "surefoot.h"

typedef struct BumperState {
    SurefootClock clock;
    uint64_t mount;
    SurefootTouch touch;
    int32_t x, z;
    int16_t velocity[2];
    uint8_t buttons, is_riding, unused[6];
} BumperState;

enum { BUMPER_CARRY = 4, BUMPER_RIDE = 8 };

typedef struct BumperInput {
    uint8_t heading;  /* in 256ths of a turn */
    uint8_t throttle; /* from none to full at 255 */
    uint8_t buttons;
    uint8_t offer; /* the client library fills it in */
} BumperInput;

const SurefootRules *surefoot_rules(void);

#endif
