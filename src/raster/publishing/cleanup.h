// What must be removed however the program ends. A half-written labelled map can take gigabytes, in
// a hidden folder that nobody would think to look for.
#pragma once

#include <filesystem>
#include <functional>
#include <mutex>

namespace patchcensus {

// Runs `action` once: when it is destroyed, or on SIGINT, SIGTERM or SIGHUP, which then end the
// program. A signal that is ignored or handled when the first of these is made is left alone.
class Cleanup {
 public:
  explicit Cleanup(std::function<void()> action);
  ~Cleanup();
  Cleanup(const Cleanup&) = delete;
  Cleanup& operator=(const Cleanup&) = delete;

 private:
  std::function<void()> action_;
};

// Replaces the last six letters of `pattern`, and makes a folder of that name. Sets errno if it
// cannot. Where a program is cancelled without warning, this first removes what such runs left.
[[nodiscard]] bool create_scratch_folder(std::string& pattern);

// For the action of a Cleanup. After an interrupt, other threads add, rename and remove files until
// the folder itself is gone, and std::filesystem::remove_all would give up at the first of those.
void remove_scratch_folder(const std::filesystem::path& folder);

// Installs the handlers of those signals, which otherwise happens with the first Cleanup.
void clean_up_on_signals();

// Whether one of those signals is ending the program.
[[nodiscard]] bool is_interrupted();

// An interrupt waits for as long as this is held.
[[nodiscard]] std::unique_lock<std::recursive_mutex> delay_interrupts();

// Runs every action. The caller must then end the program, since other threads now wait for ever.
void clean_up_for_good();

// The same for the handler of a crash, which can trust neither its locks nor the heap. Another
// thread runs the actions, and this waits a few seconds for it.
void clean_up_after_crash();

// Runs every action, and ends the program as the signal would have.
[[noreturn]] void end_by_signal(int number);

}  // namespace patchcensus
