// Prints a hash of the results of each function that docs/build/floats.md allows. Like a physics library,
// it does not include surefoot.h.

#include <math.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>

static uint64_t draw(void) {
  static uint64_t state = 1;
  state ^= state << 13, state ^= state >> 7, state ^= state << 17;
  return state;
}

static double from_bits(uint64_t bits) {
  double x;
  return memcpy(&x, &bits, sizeof x), x;
}

// Short fractions make ties. The exponents make results that are ordinary, subnormal or too large.
static double number(void) {
  static const double corners[] = {0.0, -0.0, INFINITY, -INFINITY, NAN, 0x1p-1074, 0x1p-149, 0.5};
  static const double near_halves[] = {0x1.fffffep-2, 0x1.fffffffffffffp-2, 0x1.000002p23, 0x1.0000000000001p52};
  static const int exponents[] = {0, 0, 0, 0, 0, 30, -50, 63, -70, -140, 511, -520, -1015, 1016};
  if (draw() % 16 == 0) return corners[draw() % 8];
  if (draw() % 64 == 0) {
    uint64_t which = draw();
    return which & 4 ? near_halves[which % 4] : -near_halves[which % 4];
  }
  uint64_t fraction = draw() >> 12, sign = draw() << 63;
  if (draw() % 2) fraction &= ~0ull << draw() % 53;
  uint64_t exponent = 1015 + exponents[draw() % 14];
  return from_bits(sign | (exponent + draw() % 16) << 52 | fraction);
}

static uint64_t mixed(uint64_t hash, double x) {
  uint64_t bits = 1;
  if (x == x) memcpy(&bits, &x, sizeof x);
  hash = (hash ^ bits) * 0x9e3779b97f4a7c15u;
  return hash ^ hash >> 32;
}

// The calls go through pointers, so that the compiler cannot put instructions in their place.
#define PRINT(name, type, parameters, arguments)                       \
  {                                                                    \
    type (*volatile function) parameters = name;                       \
    uint64_t hash = 0;                                                 \
    for (int count = 0; count < 1000000; count++) {                    \
      type x = (type)number(), y = (type)number(), z = (type)number(); \
      if (count % 4 == 0) z = -x * y;                                  \
      (void)z, hash = mixed(hash, function arguments);                 \
    }                                                                  \
    printf(#name " %08x\n", (unsigned)hash);                           \
  }
#define ONE(name) PRINT(name, double, (double), (x)) PRINT(name##f, float, (float), (x))

int main(void) {
  PRINT(fma, double, (double, double, double), (x, y, z))
  PRINT(fmaf, float, (float, float, float), (x, y, z))
  PRINT(fmod, double, (double, double), (x, y))
  PRINT(fmodf, float, (float, float), (x, y))
  ONE(sqrt) ONE(floor) ONE(ceil) ONE(round) ONE(trunc)
}
