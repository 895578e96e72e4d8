package main

// Step codes, from docs/protocol/protocol.md, and the extrapolation of ../small a second time.
// A state that they give is recorded and judged as any other, so bare codes need no digest to be found wrong.

import (
	"slices"
	"unsafe"
)

// takeCodes reads a payload of form 2.
func (c *Client) takeCodes(r *reader, hasDigest bool) (codes [][]byte) {
	if !c.readsCodes || !hasDigest && c.manner < brief {
		broken("C1", "session %d: it got step codes that it had not asked for (with a digest: %t)", c.id, hasDigest)
	}
	for len(r.b) > 0 {
		length := int(r.b[0] & 15)
		if length == 0 {
			r.u8()
			length = int(r.varint())
		}
		codes = append(codes, r.take(length))
	}
	count(map[bool]string{true: "codes", false: "bare-codes"}[hasDigest])
	return
}

// Coder reads one code as a stream of bits.
type Coder struct {
	code, state, input []byte
	at                 int
	hasEcho, isEchoed  bool
}

// Field is an integer's offset and its size, in bytes.
type Field struct{ offset, size uintptr }

func (f Field) get(of []byte) int64 {
	var word [8]byte
	copy(word[:], of[f.offset:f.offset+f.size])
	return int64(le.Uint64(word[:])) << (64 - 8*f.size) >> (64 - 8*f.size)
}

func (f Field) set(of []byte, value int64) { copy(of[f.offset:f.offset+f.size], pack(value)) }

func (c *Coder) bits(n int) (value int64) {
	for i := range n {
		value |= int64(c.code[c.at/8]>>(c.at%8)&1) << i
		c.at++
	}
	return
}

func (c *Coder) update(f Field, guess int64, n int) {
	if n == 0 {
	} else if v := c.bits(n); v == 1<<n-1 {
		guess = c.bits(8 * int(f.size))
	} else {
		guess += v - (1<<(n-1) - 1)
	}
	f.set(c.state, guess)
}

func (c *Coder) keep(f Field, n int) { c.update(f, f.get(c.state), n) }

func (c *Coder) echo(f, from Field, n int) {
	if !c.hasEcho {
		c.hasEcho, c.isEchoed = true, c.bits(1) == 1
	}
	if c.isEchoed {
		f.set(c.state, from.get(c.input))
	} else {
		c.keep(f, n)
	}
}

// decode makes the state of a tick from the one before.
func (c *Client) decode(s *State, code []byte, tick uint64) {
	coder, inputsBefore := Coder{code: code, state: s.bytes(), input: input(c.number<<8, tick), at: 4}, s.Inputs
	steps, inputs, chain, trail := Field{unsafe.Offsetof(s.Steps), 4}, Field{unsafe.Offsetof(s.Inputs), 4}, unsafe.Offsetof(s.Chain), unsafe.Offsetof(s.Trail)
	coder.update(steps, steps.get(coder.state)+1, 0)
	coder.update(inputs, inputs.get(coder.state)+1, 2)
	coder.echo(Field{trail, 3}, Field{0, 3}, 1)
	coder.keep(Field{chain, 4}, 32)
	coder.keep(Field{chain + 4, 4}, 1)
	coder.echo(Field{trail + 4, 2}, Field{6, 2}, 2)
	rest := reader{slices.Clone(code[(coder.at+7)/8:])}
	if len(rest.b) > 0 {
		rest.delta(coder.state)
	}
	if len(rest.b) > 0 {
		broken("C2", "session %d, tick %d: bytes of a step code are left over", c.id, tick)
	}
	if !coder.isEchoed {
		return
	}
	if count("echoes"); c.manner < brief || s.Inputs == inputsBefore {
		broken("C2", "session %d, tick %d: a code echoes its input, though that was a filler, or it does not predict", c.id, tick)
	}
}
