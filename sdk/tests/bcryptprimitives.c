/* Rust's standard library takes random bytes from this DLL, which is part of Windows 10 and later.
 * Debian 12's Wine, version 8.0, does not have it, so the tests supply its one function. */
#include <windows.h>

#include <ntsecapi.h>

__declspec(dllexport) BOOL WINAPI ProcessPrng(PBYTE bytes, SIZE_T size) {
    return RtlGenRandom(bytes, (ULONG)size);
}
