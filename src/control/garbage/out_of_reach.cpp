#include "control/garbage/out_of_reach.h"

#include "base/bytes.h"
#include "base/first_error.h"
#include "base/in_parallel.h"
#include "base/text.h"
#include "control/check/needs.h"
#include "control/garbage/tripwire.h"
#include "control/store_layout.h"
#include "control/whole.h"
#include "ledger/keys.h"
#include "store/promised.h"
#include "store/stamps.h"

namespace patchcensus {
namespace {

const std::string notes_folder = "ledger/unfenced/";

Result<bool> has_note_since(Store& store, uint64_t generation) {
  TRY_ASSIGN(const auto notes, store.list(notes_folder));
  return std::ranges::any_of(notes, [&](const ObjectInfo& note) {
    return parse_number<uint64_t>(note.key.substr(notes_folder.size())) >= generation;
  });
}

// A take-over by version 0.3.0 left no note. In a bucket, the lack of a tripwire tells as much.
Result<bool> is_within_reach(Store& store, const TrashRecord& item) {
  TRY_ASSIGN(const bool is_noted, has_note_since(store, item.generation));
  if (is_noted || !store.is_remote()) return is_noted;
  return has_tripwire(store, item.generation).map(std::logical_not());
}

Result<> copy_what_is_missing(Store& store, const std::string& from, const std::string& to) {
  TRY_ASSIGN(const auto objects, store.list(from));
  TRY_ASSIGN(const auto copies, store.list(to));
  FirstError error;
  in_parallel(store.puts_at_once(), objects.size(), [&](const auto& next) {
    while (const auto at = next()) {
      const std::string& key = objects[*at].key;
      const std::string copy = to + key.substr(from.size());
      if (key.ends_with(".tmp") || is_removal_notice(key) ||
          std::ranges::binary_search(copies, copy, {}, &ObjectInfo::key))
        continue;
      if (!error.note(store.copy(key, copy))) return;
    }
  });
  return error.result();
}

// A damaged copy is made again through this node. If that is no better, it is removed, so that the
// next restore copies the object anew. Gives the objects that it names.
Result<std::vector<Need>> verify_copy(Store& store, const Need& copy, const std::string& from) {
  auto named = copy.verify(store);
  if (named || named.error().problem != Problem::damaged) return named;
  const std::string original = from + copy.key.substr(copy.purpose->folder.size());
  named = get_promised(store, original, "put it back")
              .and_then([&](const std::string& bytes) { return store.put(copy.key, bytes); })
              .and_then([&] { return copy.verify(store); });
  if (named || named.error().problem != Problem::damaged) return named;
  TRY(store.remove(copy.key));
  return damaged_object(original, "is not whole", "put it back");
}

// Damage fails it only if the item cannot do without the object, as it can without a picture.
Result<> verify_copies(Store& store, const TrashRecord& item, const std::string& from) {
  FirstError damage;
  for (std::vector<Need> copies{need_of(item)}; !copies.empty();) {
    std::vector<Result<std::vector<Need>>> named(copies.size());
    FirstError error;
    in_parallel(store.puts_at_once(), copies.size(), [&](const auto& next) {
      for (auto at = next(); at && !error.failed(); at = next()) {
        const auto& outcome = named[*at] = verify_copy(store, copies[*at], from);
        if (outcome) continue;
        (outcome.error().problem == Problem::damaged ? damage : error)
            .note(Result<>(fail(outcome.error())));
      }
    });
    TRY(error.result());
    copies.clear();
    for (auto& more : named) {
      if (more) std::ranges::move(*more, std::back_inserter(copies));
    }
  }
  if (!damage.failed()) return {};
  const Result<> whole = check_whole(store, item);
  return whole || whole.error().problem != Problem::damaged ? whole : damage.result();
}

}  // namespace

// That version wrote no stamps.
Result<> note_if_collector_is_unfenced(Store& store, uint64_t generation) {
  TRY_ASSIGN(const auto stamps, list_stamps(store));
  return stamps.empty() ? store.put(notes_folder + std::to_string(generation), "") : Result<>();
}

Result<std::optional<TrashRecord>> copy_out_of_reach(Store& store, TrashRecord item) {
  TRY_ASSIGN(const uint64_t taken_over_by, first_generation_with_stamps(store));
  if (taken_over_by <= item.generation) return std::nullopt;
  TRY_ASSIGN(const bool must_move, is_within_reach(store, item));
  if (!must_move) return std::nullopt;
  const std::string from = item.folder;
  const std::string id = fmt::format("{:016x}", checksum(from + std::to_string(taken_over_by)));
  if (item.is_map()) {
    item.map.version = id;
    item.folder = item.map.folder = map_folder(id, id);
  } else {
    item.region_set.upload_id = id;
    item.folder = upload_folder(id);
  }
  TRY(copy_what_is_missing(store, from, item.folder));
  TRY(verify_copies(store, item, from));
  return item;
}

// No ledger lets a result expire before it has noted the hold of its take-over (hold.h).
Result<> check_result_is_out_of_reach(KeyValue& ledger, Store& store, Revision expired_at) {
  TRY_ASSIGN(const bool is_noted, has_note_since(store, 0));
  if (!is_noted) return {};
  TRY_ASSIGN(const auto hold, ledger.get(keys::hold));
  if (hold && hold->created < expired_at) return {};
  return fail(
      Problem::conflict,
      "This result had expired before a take-over from version 0.2.0, whose nodes may still "
      "remove it; submit the job again.");
}

}  // namespace patchcensus
