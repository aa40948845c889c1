#include "control/garbage/removal_notes.h"

#include "base/bytes.h"
#include "base/text.h"

namespace patchcensus {
namespace {

const std::string notes_folder = "ledger/collected/";
constexpr uint64_t day_ms = std::chrono::days(1) / std::chrono::milliseconds(1);
constexpr size_t removals_per_note = 8;

// A day can have millions, and no listing is to be long.
std::string key_of_note(const std::string& day, const std::string& folder) {
  const std::string hash = fmt::format("{:016x}", checksum(folder));
  return fmt::format("{}{}/{}/{}", notes_folder, day, hash.substr(0, 2), hash.substr(2));
}

Result<> remove_some_before(Store& store, uint64_t first_day) {
  TRY_ASSIGN(const auto days, store.list_folders(notes_folder));
  const auto old = std::ranges::find_if(days, [&](const std::string& day) {
    return parse_number<uint64_t>(day).value_or(first_day) < first_day;
  });
  if (old == days.end()) return {};
  const std::string of_day = notes_folder + *old + "/";
  TRY_ASSIGN(const auto parts, store.list_folders(of_day));
  TRY_ASSIGN(auto notes, store.list(parts.empty() ? of_day : of_day + parts.front() + "/"));
  notes.resize(std::min(notes.size(), removals_per_note));
  for (const ObjectInfo& note : notes) TRY(store.remove(note.key));
  return {};
}

}  // namespace

Result<> note_removal(Store& store, const std::string& folder, uint64_t clock_ms,
                      const ControlSettings& settings) {
  TRY(store.put(key_of_note(std::to_string(clock_ms / day_ms), folder), ""));
  const uint64_t kept_ms = settings.trash_expiry / std::chrono::milliseconds(1) + day_ms;
  return clock_ms > kept_ms ? remove_some_before(store, (clock_ms - kept_ms) / day_ms) : Result<>();
}

Result<bool> is_noted_as_removed(Store& store, const std::string& folder) {
  TRY_ASSIGN(const auto days, store.list_folders(notes_folder));
  for (auto day = days.rbegin(); day != days.rend(); ++day) {
    const auto note = store.get(key_of_note(*day, folder));
    if (note) return true;
    if (note.error().problem != Problem::not_found) return fail(note.error());
  }
  return false;
}

}  // namespace patchcensus
