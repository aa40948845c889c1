// Where long work may be made to wait for other users' (net/resting.h).
#pragma once

#include <atomic>

namespace patchcensus {

// A signal handler sets it, after some processor time.
using Rest = void (*)();
inline constinit thread_local std::atomic<Rest> due_rest = nullptr;

// Requires: this thread holds no lock.
inline void rest_if_due() {
  if (due_rest != nullptr) due_rest.exchange(nullptr)();
}

}  // namespace patchcensus
