/* The input of Puck, the tutorial's game in Rust, for a client in C. */
#ifndef PUCK_H
#define PUCK_H

#include "surefoot.h"

#define RUST_GAME puck_game

/* All zeros is no shot. */
typedef struct Shot {
    int16_t x_cm, z_cm;
    uint16_t drawn;
} Shot;

typedef struct Input {
    uint8_t heading, throttle;
    Shot shot;
} Input;

/* A neighbour's `tick` is the world time at which it is drawn. */
static inline Shot shot_at(SurefootNeighbour target) {
    uint16_t drawn = (uint16_t)(uint64_t)(target.tick + 0.5);
    return (Shot){(int16_t)(target.position_mm[0] / 10), (int16_t)(target.position_mm[2] / 10), drawn};
}

#endif
