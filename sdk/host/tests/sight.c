/* What a player of dungeons.c is shown: `sight VIEW_SERVERS TOKEN...`, for the sessions 1, 2, 3 and 99. */
#define _DEFAULT_SOURCE

#include <assert.h>
#include <time.h>
#include <unistd.h>

#include "rover.h"

enum { PLAYERS = 4, HEADING = 77 };
static const uint64_t SECOND = 1000000000;

static uint64_t clock_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (uint64_t)now.tv_sec * SECOND + (uint64_t)now.tv_nsec;
}

static bool is_playing(SurefootClient *client, uint64_t now) {
    SurefootView view;
    assert(!surefoot_client_receive(client, now));
    while (!surefoot_client_input_due(client, now))
        assert(!surefoot_client_push_input(client, now, &(RoverInput){HEADING, 0}, sizeof(RoverInput)));
    assert(!surefoot_client_send(client, now) && !surefoot_client_view(client, now, &view));
    return view.has_state;
}

/* Session 2 is in the other instance, and 99 is out of range. */
static bool sees_only_its_own(SurefootClient *first, uint64_t now) {
    SurefootNeighbour seen[SUREFOOT_MAX_NEIGHBOURS];
    size_t count;
    assert(!surefoot_client_neighbours(first, now, seen, SUREFOOT_MAX_NEIGHBOURS, &count));
    assert(count == 0 || (count == 1 && seen->session == 3 && seen->position_mm[0] == 3000));
    uint8_t outfit[SUREFOOT_OUTFIT_BYTES];
    assert(surefoot_client_outfit(first, 2, outfit) == SUREFOOT_RESULT_NOTHING);
    double guessed_mm[3] = {1, 1, 1};
    assert(surefoot_client_guessed_mm(first, 2, guessed_mm) == SUREFOOT_RESULT_NOTHING);
    assert(count == 0 || (!surefoot_client_guessed_mm(first, 3, guessed_mm) && guessed_mm[2] == 0));
    assert(count == 0 || (!surefoot_client_outfit(first, 3, outfit) && outfit[sizeof outfit - 1] == 1));
    return count && seen->appearance[0] == HEADING;
}

/* Figure 0 is in the other instance, 1 is in its own, and 2 is the merchant. */
static bool sees_its_figures(SurefootClient *first, uint64_t now) {
    SurefootNeighbour seen[SUREFOOT_MAX_NEIGHBOURS];
    size_t count;
    assert(!surefoot_client_figures(first, now, seen, SUREFOOT_MAX_NEIGHBOURS, &count));
    assert(count == 0 || (count == 2 && seen[0].session == 1 && seen[1].session == 2));
    return count && seen[1].position_mm[2] == -9 && seen[1].appearance[7] == 8;
}

int main(int count, char **arguments) {
    SurefootGame *game;
    SurefootClient *clients[PLAYERS];
    uint64_t began = clock_ns(), right_since = began;
    assert(count == 2 + PLAYERS && !surefoot_game_new(surefoot_rules(), &game));
    for (int nth = 0; nth < PLAYERS; nth++) {
        assert(!surefoot_client_new(game, began, arguments[2 + nth], &clients[nth]));
        assert(!surefoot_client_set_view_servers(clients[nth], arguments[1]));
        assert(!surefoot_client_set_view_rate(clients[nth], 5));
    }
    for (uint64_t now = began; now - right_since < SECOND; now = clock_ns()) {
        bool is_right = sees_only_its_own(clients[0], now) && sees_its_figures(clients[0], now);
        for (int nth = 0; nth < PLAYERS; nth++) is_right &= is_playing(clients[nth], now);
        usleep(4000);
        if (!is_right) right_since = clock_ns();
        assert(now - began < 20 * SECOND);
    }
}
