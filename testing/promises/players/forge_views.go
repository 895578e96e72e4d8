package main

// Forgeries of what view servers have shown: rewinds, neighbours and figures.

import (
	"maps"
	"slices"
)

// hiccupsOf gives the times in which the recorder did not run, in order. The judge excuses those, so no forgery may rest on them.
func hiccupsOf(r *Record) (hiccups []Event) {
	eachOf(r, "hiccup", func(e *Event) { hiccups = append(hiccups, *e) })
	return
}

// changeRewind alters a late answer about everybody, and names a steady player's place in it.
func changeRewind(change func(it *Rewind, i int)) func(*Record) {
	return changeRewindIf(func(*Record, *Event, uint64) bool { return true }, change)
}

// cannotTrail tells whether the recorder ran throughout a rewind, and had seen that player get further well before it asked.
func cannotTrail(r *Record, e *Event, session uint64) bool {
	interrupts := func(it Event) bool { return it.At > e.Rewind.Time/100-0.5 && it.Began < e.At }
	isFurther := func(it Event) bool {
		return it.Text == "socket" && it.Session == session && float64(it.World.Now) >= e.Rewind.Time+30 && it.At < e.Began-0.3
	}
	return !slices.ContainsFunc(hiccupsOf(r), interrupts) && slices.ContainsFunc(r.Events, isFurther)
}

func changeRewindIf(fits func(r *Record, e *Event, session uint64) bool, change func(it *Rewind, i int)) func(*Record) {
	return func(r *Record) {
		session, i := steadyState(r, anyState).Session, 0
		e := late(r, func(e *Event) bool {
			if e.Kind != "rewind" || e.Rewind.Radius != viewRange || e.Rewind.Time/100 > e.Began-1 {
				return false
			}
			i = slices.IndexFunc(e.Rewind.Players, func(it Placed) bool {
				return it.Session == session && it.After != nil && it.Position == it.After.Position
			})
			return i > 0 && fits(r, e, session)
		})
		change(e.Rewind, i)
	}
}

func sortPlayers(it *Rewind) {
	slices.SortFunc(it.Players, func(a, b Placed) int { return int(distance(a.Position, it.At) - distance(b.Position, it.At)) })
}

// changeScene alters a late view of figures that has room for more, and the herd in it.
func changeScene(change func(r *Record, e *Event, time uint64)) func(*Record) {
	return func(r *Record) {
		isOfHerd := func(it Sight) bool { return sourceOf(it.ID) == herd }
		e := late(r, func(e *Event) bool {
			return e.Kind == "figures" && e.Scene.Slack == 0 && len(e.Scene.Figures)+len(e.Scene.Kept) < quota && e.Number>>16 > 20 && slices.ContainsFunc(e.Scene.Figures, isOfHerd)
		})
		e.Scene.Figures = slices.DeleteFunc(e.Scene.Figures, func(it Sight) bool { return !isOfHerd(it) })
		change(r, e, e.Scene.Figures[0].Time)
	}
}

// showUnshown adds each figure that fits, of the lists that views of figures have.
func showUnshown(fits func(isVisible, isInReach bool) bool) func(*Record) {
	return func(r *Record) {
		eachOf(r, "figures", func(e *Event) {
			if len(e.Scene.Figures) == 0 || e.Scene.Slack > 0 {
				return
			}
			first := e.Scene.Figures[0]
			for i := range uint64(listSizes[sourceOf(first.ID)]) {
				it, visibility := figure(first.ID&^63+i, first.Time)
				if len(e.Scene.Figures)+len(e.Scene.Kept) < quota-1 && fits(!isHidden(e.Session, visibility), distance(it.Position, e.Scene.From) <= viewReach) {
					e.Scene.Figures = append(e.Scene.Figures, it)
				}
			}
		})
	}
}

// showHerd replaces a view's figures by those of the herd's list of that time.
func showHerd(e *Event, time uint64) {
	e.Scene = &Scene{From: e.Scene.From}
	for id := range uint64(listSizes[herd]) {
		if it, visibility := figure(id, time); !isHidden(e.Session, visibility) && distance(it.Position, e.Scene.From) <= viewRange {
			e.Scene.Figures = append(e.Scene.Figures, it)
		}
	}
}

// changeViews alters every view of players, and names a steady player.
func changeViews(change func(it *View, other uint64)) func(*Record) {
	return func(r *Record) {
		other := steadyState(r, anyState).Session
		eachOf(r, "view", func(e *Event) { change(e.View, other) })
	}
}

func without(all []uint64, one uint64) []uint64 {
	return slices.DeleteFunc(all, func(it uint64) bool { return it == one })
}

func init() {
	maps.Copy(forgeries, map[string]func(*Record){
		"unsaved-rewind":  changeRewind(func(it *Rewind, i int) { it.Players[i].Before.Position[1]++ }),
		"mistimed-rewind": changeRewind(func(it *Rewind, i int) { it.Players[i].Before.Time--; it.Players[i].Before.Visibility-- }),
		"off-the-line":    changeRewind(func(it *Rewind, i int) { it.Players[i].Position[1] += 3 }),
		"left-out":        changeRewind(func(it *Rewind, i int) { it.Players = slices.Delete(it.Players, i, i+1) }),
		"out-of-order":    changeRewind(func(it *Rewind, _ int) { slices.Reverse(it.Players) }),
		"false-more":      changeRewind(func(it *Rewind, _ int) { it.More = true }),
		"other-moment": changeRewind(func(it *Rewind, i int) {
			it.Players, it.Limit, it.More, it.Time = it.Players[i:i+1], 1, true, it.Time-100
		}),
		"false-trailing": changeRewindIf(cannotTrail, func(it *Rewind, i int) {
			it.Players[i].After, it.Players[i].Position, it.Trailing = nil, it.Players[i].Before.Position, it.Trailing+1
			sortPlayers(it)
		}),
		"uncounted-trailing": func(r *Record) { eachOf(r, "rewind", func(e *Event) { e.Rewind.Trailing = 0 }) },
		"missed-in-sphere": func(r *Record) {
			eachOf(r, "rewind", func(e *Event) {
				if it := e.Rewind; it.Whole != nil && !it.More && len(it.Players) > 0 {
					it.Players = it.Players[1:]
				}
			})
		},
		"early-rewind":    func(r *Record) { eachOf(r, "rewind", func(e *Event) { e.Began, e.At = e.Began-0.6, e.At-0.6 }) },
		"refused-rewinds": func(r *Record) { eachOf(r, "rewind", func(e *Event) { e.Number = 410 }) },
		"wrong-neighbour": func(r *Record) {
			session := steadyState(r, anyState).Session
			late(r, func(e *Event) bool { return e.Kind == "sighted" && e.Session == session }).Sight.Position[0]++
		},
		"moved-figure":   changeScene(func(_ *Record, e *Event, _ uint64) { e.Scene.Figures[0].Position[1]++ }),
		"unasked-figure": changeScene(func(_ *Record, e *Event, _ uint64) { e.Text = "unasked" }),
		"refused-figure": changeScene(func(r *Record, _ *Event, time uint64) {
			late(r, func(e *Event) bool { return e.Kind == "list" && e.Client == herd && e.Tick == time }).Text = "refused"
		}),
		"hidden-figure":      showUnshown(func(isVisible, isInReach bool) bool { return !isVisible && isInReach }),
		"distant-figure":     showUnshown(func(isVisible, isInReach bool) bool { return isVisible && !isInReach }),
		"crowded-out":        func(r *Record) { eachOf(r, "view", func(e *Event) { e.Number = quota - 1 }) },
		"neighbour-left-out": changeViews(func(it *View, other uint64) { it.InView = without(it.InView, other) }),
		"starved-neighbour":  changeViews(func(it *View, other uint64) { it.Sighted = without(it.Sighted, other) }),
		"moved-bend":         func(r *Record) { eachOf(r, "bend", func(e *Event) { e.Sight.Position[1]++ }) },
		"over-budget":        changeViews(func(it *View, _ uint64) { it.Bytes = 1300 }),
		"always-partial":     func(r *Record) { eachOf(r, "figures", func(e *Event) { e.Scene.IsPartial = true }) },
		"never-ranked": func(r *Record) {
			eachOf(r, "figures", func(e *Event) {
				isLeftOut := func(it Sight) bool { return it.ID == 0 }
				e.Scene.Figures, e.Scene.Kept = slices.DeleteFunc(e.Scene.Figures, isLeftOut), slices.DeleteFunc(e.Scene.Kept, isLeftOut)
			})
		},
		"earlier-list": changeScene(func(r *Record, e *Event, time uint64) {
			again := *e
			again.Number++
			showHerd(&again, late(r, func(e *Event) bool { return e.Kind == "list" && e.Client == herd && time-25 < e.Tick && e.Tick < time }).Tick)
			r.Events = append(r.Events, again)
		}),
		"lingering-figure": changeScene(func(r *Record, e *Event, time uint64) {
			again := *e
			again.Host, again.At = 0, float64(time)/100+3
			for _, it := range hiccupsOf(r) {
				if it.At > float64(time)/100 && it.Began < again.At {
					again.At += it.At - it.Began
				}
			}
			r.Events = append(r.Events, again)
		}),
		"missing-figure": changeScene(func(_ *Record, e *Event, _ uint64) {
			i := slices.IndexFunc(e.Scene.Figures, func(it Sight) bool { return it.ID%8 != 7 })
			e.Scene.Figures = slices.Delete(e.Scene.Figures, i, i+1)
		}),
		"figures-stay-away": changeScene(func(r *Record, e *Event, _ uint64) {
			from, to := e.At-3.5, e.At
			for _, it := range slices.Backward(hiccupsOf(r)) {
				if it.At > from && it.Began < to {
					from -= it.At - it.Began
				}
			}
			r.Events = slices.DeleteFunc(r.Events, func(it Event) bool { return it.Kind == "figures" && from < it.At && it.At < to })
		}),
	})
}
