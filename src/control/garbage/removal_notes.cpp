#include "control/garbage/removal_notes.h"

#include "base/text.h"

namespace patchcensus {
namespace {

const std::string notes_folder = "ledger/collected/";
constexpr uint64_t day_ms = std::chrono::days(1) / std::chrono::milliseconds(1);
constexpr size_t removals_per_note = 8;

Result<> remove_some_before(Store& store, uint64_t first_day) {
  TRY_ASSIGN(const auto days, store.list_folders(notes_folder));
  const auto old = std::ranges::find_if(days, [&](const std::string& day) {
    return parse_number<uint64_t>(day).value_or(first_day) < first_day;
  });
  if (old == days.end()) return {};
  TRY_ASSIGN(auto notes, store.list(notes_folder + *old + "/"));
  notes.resize(std::min(notes.size(), removals_per_note));
  for (const ObjectInfo& note : notes) TRY(store.remove(note.key));
  return {};
}

}  // namespace

Result<> note_removal(Store& store, const std::string& id, uint64_t clock_ms,
                      const ControlSettings& settings) {
  TRY(store.put(fmt::format("{}{}/{}", notes_folder, clock_ms / day_ms, id), ""));
  const uint64_t kept_ms = settings.trash_expiry / std::chrono::milliseconds(1) + day_ms;
  return clock_ms > kept_ms ? remove_some_before(store, (clock_ms - kept_ms) / day_ms) : Result<>();
}

Result<std::set<std::string>> ids_noted_as_removed(Store& store) {
  TRY_ASSIGN(const auto notes, store.list(notes_folder));
  std::set<std::string> ids;
  for (const ObjectInfo& note : notes) ids.insert(note.key.substr(note.key.rfind('/') + 1));
  return ids;
}

}  // namespace patchcensus
