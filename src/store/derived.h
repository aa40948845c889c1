// Indexes that are derived from imported maps, and lie in folders of their own in the store.
//
// The ledger lists each map's indexes, and every order carries that list. Any of them may be
// missing, damaged, stale or another map's. Its reader then counts from the cells and reports the
// folder, so that a control node withdraws the index and has it built again.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

namespace patchcensus {

inline constexpr const char* tables_kind = "tables";    // Of one map.
inline constexpr const char* history_kind = "history";  // Of a series. Each of its maps lists it.

// A builder writes this object last, so a folder without it is no index.
inline constexpr const char* derived_head = "head";

struct Derived {
  std::string kind;
  std::string folder;  // It ends in a slash. What it holds never changes.

  bool operator==(const Derived&) const = default;
};

// The folders that this thread has noted, until `metered` adds them to a task's answer.
inline thread_local std::vector<std::string> bad_derived_of_thread;

inline void add_once(std::vector<std::string>& folders, const std::string& folder) {
  if (std::ranges::count(folders, folder) == 0) folders.push_back(folder);
}

// Call it on the thread that runs the task. An outage of the store is no reason to.
inline void note_bad_derived(const std::string& folder) {
  add_once(bad_derived_of_thread, folder);
}

}  // namespace patchcensus
