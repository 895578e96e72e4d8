package main

// The judges of N2 to N4.

import (
	"math"
	"slices"
)

const nearest, alwaysSighted = 100, 16

var budget float64 // Of the view servers, in bytes a second.

// budgetSuffices tells whether N2 is promised to a game that teleports so much.
func budgetSuffices() bool { return budget >= 24_000 }

// The lab's players, or a schedule's crowd, may teleport among the usual ones. Most of the nearest are then new at each ranking,
// and no datagram holds so many newcomers. A view that is full must still name the first 32.
var hasLoad, hasCrowd bool

const alwaysNamed, fullView = 32, 975

// A ranking is 0.2 s old at most, and views are 50 ms apart at least.
const viewsPerRanking = 4

func isFavoured(viewer, other uint64) bool { return isLiving && mix(viewer+mix(other))%16 == 1 }

func (s *Story) judgeViews(stories map[uint64]*Story) {
	s.judgeBudget()
	var steady []uint64
	for id, it := range stories {
		if it.isSteady() && !(isLiving && isHidden(s.id, id)) {
			steady = append(steady, id)
		}
	}
	for _, watched := range s.of["watched"] {
		sightedAt := map[uint64]float64{}
		views := slices.DeleteFunc(slices.Clone(s.of["view"]), func(e *Event) bool { return e.Client != watched.Client || e.Text != "" })
		for i, e := range views {
			isCalm := watched.Began+2 < e.At && e.At < watched.At-0.5 && isCalmForViews(e.At-2, e.At)
			for _, id := range e.View.Sighted {
				// A steady player is somewhere else at every step, so no straight line spans several reads.
				if waited := e.At - sightedAt[id]; isLiving && isCalm && 0.25 < waited && slices.Contains(steady, id) {
					s.hold("N4", !slices.Contains(e.View.Straight, id), e, "%d is drawn on one line for %.3f s", id, waited)
				}
				sightedAt[id] = e.At
			}
			if budgetSuffices() && isCalm {
				s.judgeView(e, views[max(0, i-1)], views[i+1:min(len(views), i+1+viewsPerRanking)], steady, sightedAt)
			}
		}
	}
}

// judgeView: all players are in range, so a view with room has everybody, and any view has the favoured while those are few.
func (s *Story) judgeView(e, last *Event, next []*Event, steady []uint64, sightedAt map[uint64]float64) {
	view, favoured, leaving := e.View, 0, 0
	for _, id := range view.InView {
		// One who has left is not sent again, but keeps its place until the next ranking.
		if !slices.Contains(view.Sighted, id) && slices.ContainsFunc(next, func(it *Event) bool { return !slices.Contains(it.View.InView, id) }) {
			leaving++
		}
		if isFavoured(s.id, id) {
			favoured++
		}
	}
	s.hold("N2", len(view.Sighted)+leaving >= min(alwaysSighted, len(view.InView)), e, "it has only %d sightings", len(view.Sighted))
	// The place of one who leaves a full ranking stays empty until the next.
	wasFull := len(last.View.InView) >= nearest && len(view.InView) < nearest && !slices.ContainsFunc(view.InView, func(id uint64) bool { return !slices.Contains(last.View.InView, id) })
	if (hasLoad || hasCrowd) && (view.Bytes >= fullView || wasFull) {
		s.hold("N2", len(view.InView) >= alwaysNamed, e, "it names only %d players", len(view.InView))
		steady = slices.DeleteFunc(slices.Clone(steady), func(id uint64) bool { return !isFavoured(s.id, id) || favoured > alwaysNamed })
	}
	for _, id := range steady {
		if len(view.InView) < nearest || isFavoured(s.id, id) && favoured < nearest {
			s.hold("N2", slices.Contains(view.InView, id), e, "its %d players lack %d", len(view.InView), id)
		}
		if isFavoured(s.id, id) && favoured <= alwaysSighted {
			s.hold("N2", slices.Contains(view.Sighted, id), e, "%d is among the first %d, and has no sighting", id, favoured)
		}
	}
	for _, id := range view.InView {
		if len(view.InView) <= nearest || isFavoured(s.id, id) { // The recorder may have read the last sighting early, and this view 50 ms late.
			s.hold("N2", e.At-sightedAt[id] <= 0.55, e, "%d of its %d players was last sent %.3f s ago", id, len(view.InView), e.At-sightedAt[id])
		}
	}
}

// judgeBudget holds under any fault: a view leaves after the Watch that it names, and before it arrives.
func (s *Story) judgeBudget() {
	type Flow struct {
		client, host uint32
		isOfFigures  bool
	}
	flows := map[Flow][]*Event{}
	for _, e := range slices.Concat(s.of["view"], s.of["figures"]) {
		flow := Flow{e.Client, e.Host, e.View.IsOfFigures}
		flows[flow] = append(flows[flow], e)
	}
	for _, views := range flows {
		slices.SortStableFunc(views, func(a, b *Event) int { return int(a.ID) - int(b.ID) })
		sent, lowest := 0.0, math.Inf(1)
		for _, e := range views {
			lowest = min(lowest, sent-budget*(e.Began-epoch0))
			sent += float64(e.View.Bytes)
			over := sent - budget*(e.At-epoch0) - lowest
			s.hold("N3", over <= 3*largestPacket, e, "it has been sent %.0f bytes over its budget", over)
		}
	}
}
