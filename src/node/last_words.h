// Holds a thread that has crashed for a moment, so that the logic's thread can say which job did
// it. That is how a poisonous job is told from bad luck: a process that is killed says nothing.
#pragma once

#include <chrono>
#include <optional>
#include <string>

#include "control/surroundings.h"

namespace patchcensus {

// For any crash of this process.
void allow_last_words(std::chrono::milliseconds moment);
[[nodiscard]] bool is_crashing();

// Only for the crash of a thread that is working for a job. Any other ends the process at once.
void allow_last_words_on_jobs(std::chrono::milliseconds moment);

// Holds the thread beyond that moment, until the second call or for `longest` in all.
void hold_until_heard(std::chrono::milliseconds longest);
void last_words_are_heard();

// Has a crash written to `file` too, in case nobody hears of it. Returns the one that is there.
// Requires: no thread works for a job yet.
[[nodiscard]] std::optional<Crash> keep_last_words_in(const std::string& file,
                                                      const std::string& life_id);

[[nodiscard]] std::optional<std::string> job_that_crashed();

}  // namespace patchcensus
