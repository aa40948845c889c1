#pragma once

#include <functional>
#include <optional>
#include <thread>

#include "base/pulse.h"
#include "base/working_for.h"
#include "net/signal_stack.h"
#include "net/time_account.h"

namespace patchcensus {

// Runs `work` on a thread that has no scratch buffers yet, and leaves none, and waits for it. The
// same user pays for its time, a crash counts against the same job, and its signs of life count as
// this thread's.
inline void on_new_thread(const std::function<void()>& work) {
  std::thread([&work, pulse = Pulse::of_this_thread(), account = account_of_this_thread(),
               job = WorkingFor::job_of_this_thread()] {
    std::optional<WorkingFor> working;
    if (job != nullptr) working.emplace(*job);
    const SignalStack signal_stack;
    const Pulse::Scope same_pulse(pulse);
    TimeSampler sampler;
    sampler.charge_to(account);
    work();
    sampler.charge_to(nullptr);
  }).join();
}

}  // namespace patchcensus
