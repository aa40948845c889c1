// Holds a thread that has crashed for a moment, so that the logic's thread can say which job did
// it. That is how a poisonous job is told from bad luck: a process that is killed says nothing.
#pragma once

#include <chrono>
#include <optional>
#include <string>

namespace patchcensus {

// For any crash of this process.
void allow_last_words(std::chrono::milliseconds moment);
[[nodiscard]] bool is_crashing();

// Only for the crash of a thread that is working for a job. Any other ends the process at once.
void allow_last_words_on_jobs(std::chrono::milliseconds moment);

[[nodiscard]] std::optional<std::string> job_that_crashed();

}  // namespace patchcensus
