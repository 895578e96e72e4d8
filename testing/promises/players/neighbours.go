package main

// The judges of N2 and N3, for view servers with the default settings.

import (
	"math"
	"slices"
)

const nearest, alwaysSighted, budget = 100, 16, 9000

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
		for _, e := range s.of["view"] {
			if e.Client != watched.Client || e.Text != "" {
				continue
			}
			for _, id := range e.View.Sighted {
				sightedAt[id] = e.At
			}
			if watched.Began+2 < e.At && e.At < watched.At-0.5 && isCalmForViews(e.At-2, e.At) {
				s.judgeView(e, steady, sightedAt)
			}
		}
	}
}

// judgeView: all players are in range, so a view with room has everybody, and any view has the favoured while those are few.
func (s *Story) judgeView(e *Event, steady []uint64, sightedAt map[uint64]float64) {
	view, favoured := e.View, 0
	for _, id := range view.InView {
		if isFavoured(s.id, id) {
			favoured++
		}
	}
	s.hold("N2", len(view.Sighted) >= min(alwaysSighted, len(view.InView)), e, "it has only %d sightings", len(view.Sighted))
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
