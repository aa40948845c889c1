#include "control/proof/store_place.h"

#include <spdlog/spdlog.h>

#include "ledger/keys.h"

namespace patchcensus {
namespace {

// Then the round ends, so that clients and the log hear how far the check has come.
constexpr Duration longest_step = std::chrono::seconds(3);

// Its record names no stamp.
std::string last_move_key() {
  return fmt::format("{}moved", keys::stamps);
}

Revision last_move_in(const std::vector<Entry>& stamps) {
  const auto move = std::ranges::find(stamps, last_move_key(), &Entry::key);
  return move == stamps.end() ? absent : move->revision;
}

std::set<std::string> places_in_use(const std::vector<Entry>& stamps) {
  const Revision last_move = last_move_in(stamps);
  std::set<std::string> places;
  for (const Entry& entry : stamps) {
    const auto stored = decode_record<StampRecord>(entry);
    if (stored && std::min(stored->revision, stored->record.last_move) >= last_move)
      places.insert(stored->record.store);
  }
  places.erase("");
  return places;
}

Result<> verdict_of(const StoreCheck& check) {
  if (const std::vector<Loss> losses = check.losses(); !losses.empty()) {
    return fail(Problem::conflict,
                "This node's store is at a new place, and is an incomplete copy of the cluster's; "
                "finish copying it, or see all losses with `patchcensus store check` and accept "
                "them with `patchcensus store accept-losses`. {}",
                losses.front().sentence());
  }
  if (check.has_read_all()) return {};
  return fail(Problem::unavailable,
              "This node's store is at a new place, and is being checked ({} objects and {} MiB so "
              "far); try again later.",
              check.objects_read(), check.bytes_read() >> 20);
}

}  // namespace

Result<> StorePlace::check_if_elsewhere() {
  TRY_ASSIGN(const std::string place, store_.place());
  if (const std::lock_guard lock(mutex_); place == trusted_.first && !check_) return {};
  TRY_ASSIGN(const auto stamps, ledger_.list(keys::stamps));
  return check(place, stamps);
}

Result<> StorePlace::check_if_left(const std::vector<Entry>& stamps) {
  std::unique_lock lock(mutex_);
  if (trusted_.first.empty()) return {};
  if (!has_fallen_behind_ && last_move_in(stamps) == trusted_.second) return {};
  lock.unlock();
  TRY_ASSIGN(const std::string place, store_.place());
  return check(place, stamps);
}

// A node that has stayed where it was notes no move. Otherwise nodes with endpoints of their own
// would set each other off.
Result<> StorePlace::check(const std::string& place, const std::vector<Entry>& stamps) {
  const Occasion occasion{place, last_move_in(stamps)};
  std::set<std::string> in_use = places_in_use(stamps);
  const bool is_new = !in_use.contains(place);
  if (is_new) TRY(step(occasion));
  const std::lock_guard lock(mutex_);
  if (is_new && check_ && check_->objects_read() > 0)
    spdlog::info("The store at its new place has passed its check.");
  has_moved_ = is_new && (has_moved_ || place != trusted_.first);
  trusted_ = occasion;
  has_fallen_behind_ = false;
  places_in_use_ = std::move(in_use);
  check_.reset();
  return {};
}

Result<> StorePlace::step(const Occasion& occasion) {
  std::unique_lock lock(mutex_);
  if (!check_ || checking_ != occasion) check_ = std::make_shared<StoreCheck>(occasion.first);
  checking_ = occasion;
  const auto so_far = check_;
  lock.unlock();
  const auto check = std::make_shared<StoreCheck>(*so_far);
  TRY_ASSIGN(const auto objects, store_.unchecked_at(occasion.first));
  const Instant until = loop_.now() + longest_step;
  const Result<> stepped =
      check->step(ledger_, *objects, {.is_time_up = [&] { return loop_.now() > until; }});
  TRY_ASSIGN(const std::string place, store_.place());
  lock.lock();
  if (place != occasion.first || check_ != so_far)
    return fail(Problem::unavailable, "This node's store is being checked; try again.");
  check_ = check;
  if (so_far->objects_read() == 0 && check->objects_read() > 0 && !check->has_read_all())
    spdlog::warn(
        "The store is at a new place. This node confirms nothing until it has checked it.");
  return stepped ? verdict_of(*check) : fail(Error{Problem::unavailable, stepped.error().message});
}

bool StorePlace::is_checking() const {
  const std::lock_guard lock(mutex_);
  return check_ != nullptr;
}

void StorePlace::on_fallen_behind() {
  const std::lock_guard lock(mutex_);
  has_fallen_behind_ = true;
  check_.reset();
}

bool StorePlace::has_moved() const {
  const std::lock_guard lock(mutex_);
  return has_moved_;
}

void StorePlace::on_shared_with(const std::string& place) {
  const std::lock_guard lock(mutex_);
  if (places_in_use_.contains(place)) has_moved_ = false;
}

StorePlace::Note StorePlace::note() const {
  const std::lock_guard lock(mutex_);
  Note note{.record = {.store = trusted_.first, .last_move = trusted_.second}};
  if (has_moved_)
    note.move = {last_move_key(), encode_record(StampRecord{.store = trusted_.first})};
  return note;
}

void StorePlace::on_committed(const Note& note) {
  const std::lock_guard lock(mutex_);
  if (note.move && note.record.store == trusted_.first) has_moved_ = false;
}

}  // namespace patchcensus
