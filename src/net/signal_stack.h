// A thread that has overflowed its stack can run a signal handler only on another one.
#pragma once

#include <csignal>
#include <cstddef>
#include <memory>

namespace patchcensus {

// Gives the thread that makes it such a stack, unless a sanitizer has done so already.
class SignalStack {
 public:
  SignalStack() {
    stack_t stack{};
    if (sigaltstack(nullptr, &stack) != 0 || (stack.ss_flags & SS_DISABLE) == 0) return;
    bytes_ = std::make_unique_for_overwrite<char[]>(size_bytes);
    stack = {.ss_sp = bytes_.get(), .ss_flags = 0, .ss_size = size_bytes};
    sigaltstack(&stack, nullptr);
  }
  SignalStack(const SignalStack&) = delete;
  SignalStack& operator=(const SignalStack&) = delete;
  ~SignalStack() {
    const stack_t none{.ss_sp = nullptr, .ss_flags = SS_DISABLE, .ss_size = 0};
    if (bytes_) sigaltstack(&none, nullptr);
  }

 private:
  static constexpr size_t size_bytes = 64 << 10;

  std::unique_ptr<char[]> bytes_;
};

}  // namespace patchcensus
