// Whether the program is built with a sanitizer that replaces the heap.
#pragma once

// GCC's own macros come first, since some libraries' headers define __has_feature as false for it.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
#define PATCHCENSUS_SANITIZED
#elif defined(__has_feature)
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
#define PATCHCENSUS_SANITIZED
#endif
#endif

namespace patchcensus {

#ifdef PATCHCENSUS_SANITIZED
inline constexpr bool is_sanitized = true;
#else
inline constexpr bool is_sanitized = false;
#endif

}  // namespace patchcensus
