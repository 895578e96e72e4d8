// Prints whether the C library's `fma` rounds once, as IEEE 754 asks.

#include <math.h>
#include <stdio.h>

int main(void) {
  volatile double a = 0x1.6c576fac43fd0p+0, b = 0x1.826886b3864a1p+0, c = -0x1.a5fae1992097ap+0;
  puts(fma(a, b, c) == 0x1.ffd6e00d0277ap-2 ? "right" : "wrong");
}
