package main

// F1 to F4: sources that are written from docs/build/figures.md, and their judge. A list follows from its source and its time.
//
//	list        source Client sent its list of the time Tick, with Number figures. Text is `taken`, `refused` or unknown
//	view-start  the view server Host was started

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"
)

// The herd is always there, and keeps to one server. The crowd fills every quota, and then dies or leaves.
// The strays come through a load balancer, which also delivers old lists late.
const (
	herd uint32 = iota
	crowd
	strays
)

const viewRange, viewReach, quota, mostInView = 200_000, 220_000, 32, 40

var listSizes = []int{herd: 16, crowd: 64, strays: 6}

// isHidden is the living game's rule, of players by their IDs and of figures by their visibility.
func isHidden(viewer, other uint64) bool { return mix(viewer+mix(other))%8 == 0 }

func sourceOf(id uint64) uint32 { return uint32(id / 64) }

// figure has an ID that players have too. One in eight is far away: some in range, some nearly, and some not.
func figure(id, time uint64) (it Sight, visibility uint64) {
	bits := mix(id<<48 ^ time)
	it = Sight{id, time, mix(bits), Point{int64(bits & 0xffff), int64(bits >> 16 & 0xfff), int64(bits >> 32 & 0xffff)}}
	if id%8 == 7 {
		it.Position[0] += 210_000
	}
	return it, id + time/100
}

func distance(a, b Point) float64 {
	return math.Hypot(math.Hypot(float64(a[0]-b[0]), float64(a[1]-b[1])), float64(a[2]-b[2]))
}

func sendList(server int, source uint32, date uint64, size int) (isTaken bool) {
	e, figures := Event{Kind: "list", Began: now(), Client: source, Tick: date, Number: uint64(size), Host: uint32(server+1) << 16}, []any{}
	for i := range uint64(size) {
		it, visibility := figure(uint64(source)*64+i, date)
		figures = append(figures, map[string]any{"id": pick([]any{it.ID, fmt.Sprint(it.ID)}), "position_mm": it.Position,
			"appearance": hex.EncodeToString(pack(it.Appearance)), "visibility": fmt.Sprint(visibility)})
	}
	ctx, cancel := context.WithTimeout(context.Background(), 300*time.Millisecond)
	defer cancel()
	body := map[string]any{"source": fmt.Sprint("source ", source), "world_time": date, "figures": figures}
	if response, err := request(ctx, "POST", config.APIs[server]+"/v1/figures", pick([]string{"figures", "admin"}), body); err == nil {
		text, _ := io.ReadAll(response.Body)
		status, isOld := response.StatusCode, now()-float64(date)/100 > 0.9
		if e.Text = map[int]string{2: "taken", 4: "refused"}[status/100]; status == 400 && !isOld || !slices.Contains([]int{200, 400, 401, 409, 503}, status) {
			broken("F4", "server %d answered a sound list with %d: %s", server+1, status, text)
		}
	}
	note(e)
	return e.Text == "taken"
}

// stream keeps to one server, and moves on when that fails. It returns the last one.
func stream(source uint32, seconds float64) int {
	server := rand.N(len(config.APIs))
	for end := now() + seconds; now() < end && !closed.Load(); time.Sleep(11 * time.Millisecond) {
		if sendList(server, source, uint64(now()*100), listSizes[source]) {
			sleep(0.09)
		} else {
			server = (server + 1) % len(config.APIs)
		}
	}
	return server
}

func streamFigures() {
	untilClosed(func() { stream(herd, 1e9) })
	untilClosed(func() {
		if server := stream(crowd, between(1, 3)); rand.N(3) == 0 {
			sendList(pick([]int{server, rand.N(len(config.APIs))}), crowd, uint64(now()*100), 0)
		}
		sleep(between(2, 5))
	})
	untilClosed(func() {
		sendList(rand.N(len(config.APIs)), strays, uint64(now()*100)-pick([]uint64{0, 0, 30, 70, 150}), listSizes[strays])
		sleep(pick([]float64{0.05, 0.05, 0.1, 0.1, 0.2, 1}))
	})
}

var lists = map[uint32][]*Event{} // By source, in the order of their times.

func sortLists() {
	for _, e := range global["list"] {
		lists[e.Client] = append(lists[e.Client], e)
	}
	for _, it := range lists {
		slices.SortStableFunc(it, func(a, b *Event) int { return cmp.Compare(a.Tick, b.Tick) })
	}
}

func listsFrom(source uint32, time uint64) []*Event {
	all := lists[source]
	return all[sort.Search(len(all), func(i int) bool { return all[i].Tick >= time }):]
}

func wasStreamed(it Sight, before float64) bool {
	for _, list := range listsFrom(sourceOf(it.ID), it.Time) {
		if list.Tick > it.Time {
			break
		} else if list.Text != "refused" && list.Began < before && it.ID%64 < list.Number {
			streamed, _ := figure(it.ID, it.Time)
			return it == streamed
		}
	}
	return false
}

// isCalmForViews tells whether all was well for so long, the recorder too.
func isCalmForViews(from, to float64) bool {
	return !during(from, to, "single", "beyond", "views") && elapsed(from, to) > to-from-0.001
}

func (s *Story) maySee(id, time uint64) bool {
	_, visibility := figure(id, time)
	return !isLiving || !isHidden(s.id, visibility)
}

// listAge is the least that a list can have had when a view left. That is after the Watch that it names, and only a fault can hold it up on its way.
func listAge(view *Event, time uint64) float64 {
	return max(view.Began-float64(time)/100, map[bool]float64{false: elapsed(float64(time)/100, view.At) - 0.05}[during(view.At, view.At, "beyond")])
}

// judgeRanking: each view that is not partial has all of the nearest.
func (s *Story) judgeRanking(e *Event, nearest, wrong []uint64) {
	if e.Scene.Slack == 0 && isCalmForViews(e.At-2, e.At) && slices.ContainsFunc(e.Scene.Figures, func(it Sight) bool { return sourceOf(it.ID) == crowd }) {
		if checked["crowded"]++; !e.Scene.IsPartial && len(wrong) == 0 && len(nearest) >= quota-1 {
			checked["ranked"]++
		}
	}
	s.hold("F4", len(wrong) == 0 || e.Scene.IsPartial, e, "it lacks %v", wrong)
}

// judgeRankings leaves a view server no way round judgeRanking, such as partial views: in a crowd, half of the views must show a whole quota to be right.
func judgeRankings() {
	all := &Story{role: "all"}
	if checked["crowded"] >= 100 {
		all.hold("F4", checked["ranked"]*2 >= checked["crowded"], &Event{At: epoch0}, "only %d of %d views of a crowd were ranked afresh", checked["ranked"], checked["crowded"])
	}
}

// judgeScene returns the time of each source's list.
func (s *Story) judgeScene(e *Event) map[uint32]uint64 {
	times, shown, distances := map[uint32]uint64{}, map[uint64]bool{}, []float64{}
	slack := e.Scene.Slack
	s.hold("F1", e.Text == "" && len(e.Scene.Figures)+len(e.Scene.Kept) <= mostInView, e, "it has %d figures", len(e.Scene.Figures)+len(e.Scene.Kept))
	var nearest, wrong []uint64
	show := func(it Sight) (isAllowed bool) {
		away := distance(it.Position, e.Scene.From)
		s.hold("F1", !shown[it.ID], e, "figure %d is doubled", it.ID)
		shown[it.ID], distances = true, append(distances, away)
		return away <= viewReach+1+slack && s.maySee(it.ID, it.Time)
	}
	for _, it := range e.Scene.Figures {
		source := sourceOf(it.ID)
		times[source] = cmp.Or(times[source], it.Time)
		s.hold("F1", wasStreamed(it, e.At), e, "no list had %v", it)
		s.hold("F3", it.Time == times[source], e, "it has figures of two lists of source %d", source)
		s.hold("F1", show(it), e, "figure %d is hidden, or too far at %.0f mm", it.ID, distance(it.Position, e.Scene.From))
	}
	// One that stays in view without a sighting is of the list that the others of its source show, or else of its last sighting's or a later one.
	for _, it := range e.Scene.Kept {
		s.hold("F3", it.Time <= cmp.Or(times[sourceOf(it.ID)], it.Time), e, "figure %d has been of a later list", it.ID)
		if time, isKnown := times[sourceOf(it.ID)]; isKnown {
			it, _ = figure(it.ID, time)
			s.hold("F1", wasStreamed(it, e.At), e, "no list had %v", it)
			s.hold("F1", show(it), e, "figure %d stays in view, and is hidden or too far", it.ID)
		} else {
			isAlive := slices.ContainsFunc(listsFrom(sourceOf(it.ID), it.Time), func(list *Event) bool {
				return list.Text != "refused" && list.Began < e.At && it.ID%64 < list.Number && listAge(e, list.Tick) <= 2.5
			})
			s.hold("F3", isAlive, e, "figure %d stays in view, and its lists have ended", it.ID)
			distances = append(distances, 0)
		}
	}
	sure := viewRange - slack
	if slices.Sort(distances); len(distances) >= quota {
		sure = min(sure, distances[quota-1]-2*slack)
	}
	for source, time := range times {
		age := listAge(e, time)
		s.hold("F3", age <= 2.5, e, "source %d's list is %.3f s old", source, age)
		for i := 0; int(source) < len(listSizes) && i < listSizes[source]; i++ {
			it, _ := figure(uint64(source)*64+uint64(i), time)
			if s.maySee(it.ID, time) && distance(it.Position, e.Scene.From) <= sure-1 {
				if nearest = append(nearest, it.ID); !shown[it.ID] {
					wrong = append(wrong, it.ID)
				}
			}
		}
		for _, later := range listsFrom(source, time+1) {
			if later.Began > e.At {
				break
			} else if later.Text == "taken" && later.At < e.At-0.5 {
				s.hold("F4", !isCalmForViews(later.At, e.At), e, "source %d's list was replaced at %.3f s", source, later.At-epoch0)
				break
			}
		}
	}
	s.judgeRanking(e, nearest, wrong)
	return times
}

// judgeAbsence: a watcher lacks the herd for a second at most, or for three in a single fault.
func (s *Story) judgeAbsence(e *Event, from, to float64) {
	if !during(from, to, "beyond", "players") {
		limit := map[bool]float64{true: 1, false: 3}[isCalmForViews(from, to)]
		longestAbsence = max(longestAbsence, elapsed(from, to))
		s.hold("F4", elapsed(from, to) <= limit, e, "it had no fresh figures from %.3f s to %.3f s", from-epoch0, to-epoch0)
	}
}

var longestAbsence float64

func (s *Story) judgeFigures() {
	type Latest struct {
		*Event
		time uint64
	}
	latest, fresh := map[[3]uint32]Latest{}, map[uint32][]float64{}
	for _, e := range s.of["figures"] {
		times := s.judgeScene(e)
		for source, time := range times {
			key := [3]uint32{e.Client, e.Host, source}
			if last := latest[key]; last.Event != nil && last.Number < e.Number {
				hasRestarted := slices.ContainsFunc(global["view-start"], func(it *Event) bool { return it.Host == e.Host && last.Began < it.At && it.At < e.At })
				s.hold("F3", time >= last.time || hasRestarted, e, "source %d went back by %d ticks", source, last.time-time)
			}
			latest[key] = Latest{e, time}
		}
		if float64(times[herd])/100 > e.At-0.5 {
			fresh[e.Client] = append(fresh[e.Client], e.At)
		}
	}
	for _, e := range s.of["watched"] {
		from := e.Began
		for _, at := range append(fresh[e.Client], e.At) {
			s.judgeAbsence(e, from, at)
			from = at
		}
		// Over 40 whom it may see are always playing.
		for _, view := range s.of["view"] {
			if view.Client == e.Client && view.Text == "" && e.Began+2 < view.At && view.At < e.At-0.5 && isCalmForViews(view.At-2, view.At) {
				s.hold("F2", view.Number >= quota, view, "it has only %d players", view.Number)
			}
		}
	}
}
