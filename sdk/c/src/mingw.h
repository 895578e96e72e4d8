// MinGW's `fma`, `fmaf` and `sqrt` round more than once, so rules that called them would step to
// other bytes than on their server. These take their place in the whole program or library, and so
// in files that do not include this header too. docs/build/floats.md says more.
#if defined(__MINGW32__) && defined(__x86_64__) && defined(__SSE2__) && !defined(SUREFOOT_MINGW_MATH)
#define SUREFOOT_MINGW_MATH

// A game's own choice of warnings must not fail on this code.
#if __INCLUDE_LEVEL__
#pragma GCC system_header
#endif

__extension__ typedef __int128 SurefootWide;

// Returns a whole number below 2^53, which gives `x` when it is multiplied by 2^`exponent`.
static SurefootWide surefoot_split(double x, int *exponent) {
  double fraction = __builtin_frexp(x, exponent);
  *exponent -= 53;
  return (int64_t)(fraction * 9007199254740992.0);
}

// Shifts right. The lowest bit says whether anything was lost, which is all that rounding needs.
static SurefootWide surefoot_shift(SurefootWide value, int by) {
  by = by < 126 ? by : 126;
  return value >> by | ((value & (((SurefootWide)1 << by) - 1)) != 0);
}

// `x * y + z`, rounded once to so many `bits`, of which none is worth less than 2^`least`.
static double surefoot_fused(double x, double y, double z, int bits, int least) {
  if (!__builtin_isfinite(x) || !__builtin_isfinite(y) || x == 0 || y == 0) return x * y + z;
  if (!__builtin_isfinite(z)) return z;
  int of_x, of_y, of_z;
  // Both are moved up to bit 125, so bits are lost only if little can cancel.
  SurefootWide product = surefoot_split(x, &of_x) * surefoot_split(y, &of_y) * (1 << 20);
  SurefootWide addend = surefoot_split(z, &of_z) * ((SurefootWide)1 << 73);
  int of_product = of_x + of_y - 20, of_addend = z == 0 ? of_product : of_z - 73;
  int exponent = of_product > of_addend ? of_product : of_addend;
  SurefootWide sum = surefoot_shift(product, exponent - of_product) +
                     surefoot_shift(addend, exponent - of_addend);
  if (sum == 0) return 0;
  SurefootWide size = sum < 0 ? -sum : sum;
  uint64_t high = (uint64_t)(size >> 64);
  int length = high ? 128 - __builtin_clzll(high) : 64 - __builtin_clzll((uint64_t)size);
  int excess = length - bits > least - exponent ? length - bits : least - exponent;
  if (excess > length) return sum < 0 ? -0.0 : 0.0;
  // Two more bits are kept, to round to the nearest, and a tie to the even one.
  uint64_t kept = (uint64_t)(excess < 2 ? size << (2 - excess) : surefoot_shift(size, excess - 2));
  double rounded = __builtin_ldexp((double)((kept + 1 + (kept >> 2 & 1)) >> 2), exponent + excess);
  return sum < 0 ? -rounded : rounded;
}

static double surefoot_fma(double x, double y, double z) {
  return surefoot_fused(x, y, z, 53, -1074);
}

static float surefoot_fmaf(float x, float y, float z) {
  return (float)surefoot_fused(x, y, z, 24, -149);
}

static double surefoot_sqrt(double x) {
  __asm__("sqrtsd %0, %0" : "+x"(x));
  return x;
}

// MinGW's own takes the last number below one half for a tie.
static double surefoot_round(double x) {
  double whole = __builtin_trunc(x);
  return __builtin_fabs(x - whole) >= 0.5 ? whole + __builtin_copysign(1, x) : whole;
}

static float surefoot_roundf(float x) { return (float)surefoot_round(x); }

// The linker keeps one copy of each. It would prefer MinGW's to a weak symbol.
// If it finds a "multiple definition", compile one file that includes this header with -fno-lto.
#define SUREFOOT_REPLACE(name)                                                                 \
  __asm__(".ifndef " #name "\n.section .text$" #name ",\"xr\"\n.linkonce discard\n"            \
          ".globl " #name "\n" #name ": jmp %P0\n.section .text$surefoot,\"xr\"\n.endif" : :   \
          "X"(surefoot_##name))

__attribute__((used, section(".text$surefoot"))) static void surefoot_replace_math(void) {
  SUREFOOT_REPLACE(fma);
  SUREFOOT_REPLACE(fmaf);
  SUREFOOT_REPLACE(sqrt);
  SUREFOOT_REPLACE(round);
  SUREFOOT_REPLACE(roundf);
}

#undef SUREFOOT_REPLACE
#endif
