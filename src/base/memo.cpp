#include "base/memo.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <condition_variable>
#include <map>
#include <mutex>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "base/bytes.h"
#include "base/store_wait.h"

namespace patchcensus {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint64_t bytes_of_bookkeeping = 256;  // For each value.
constexpr uint32_t most_askings = 255;

// A value that is not used loses half of its worth while this many budgets are offered.
constexpr double budgets_per_halving = 4;

// Each has 24 bits of a key's hash, and its count. Pages that are never used take no memory.
std::array<std::atomic<uint32_t>, 1 << 19> askings;
std::atomic<uint64_t> memos_made = 0;

struct Key {
  Key(const std::type_info& of, std::string_view words)
      : hash(checksum(words)), type(&of), text(words) {}
  bool operator==(const Key& other) const { return text == other.text && *type == *other.type; }

  uint64_t hash;
  const std::type_info* type;
  std::string_view text;
};

struct HashOfKey {
  size_t operator()(const Key& key) const { return key.hash; }
};

// The task that happens to change the tables does not pay for them, and is not stopped in between.
struct Unmetered {
  MemoryMeter meter;
  MeteredMemory metered{meter};
};

}  // namespace

struct Memo::State {
  // Worths are logarithms to the base 2, so that fading is only a rise of `age`.
  struct Entry {
    Entry(const std::type_info& type, std::string_view words) : text(words), key(type, text) {}
    [[nodiscard]] double worth() const { return age_at_use + std::log2(askings * saving); }

    std::string text;
    Key key;
    Shared<void> value;
    uint64_t bytes = 0;
    double saving = 0;  // Microseconds for each byte.
    std::atomic<uint32_t> askings = 0;
    std::atomic<double> age_at_use = 0;
  };

  struct alignas(64) Shelf {
    std::mutex mutex;
    std::condition_variable made;
    std::unordered_map<Key, Entry*, HashOfKey> kept;
    std::unordered_set<Key, HashOfKey> in_making;
  };

  // Each is filed under a worth that it once had. Using it only raises that, and takes no lock
  // here.
  using Ranking = std::multimap<double, std::unique_ptr<Entry>>;
  using Dropped = std::vector<Ranking::node_type>;

  Shelf& shelf_of(const Key& key) { return shelves[(key.hash >> 32) % shelves.size()]; }

  // Requires: the shelf is locked.
  Shared<void> use(Shelf& shelf, const Key& key) const {
    const auto found = shelf.kept.find(key);
    if (found == shelf.kept.end()) return nullptr;
    Entry& entry = *found->second;
    if (entry.askings < most_askings) ++entry.askings;
    entry.age_at_use.store(age, std::memory_order_relaxed);
    return entry.value;
  }

  [[nodiscard]] uint64_t room_bytes() const {
    const uint64_t limit = limit_of_all_tasks_bytes();
    return std::min<uint64_t>(budget_bytes, limit - std::min(limit, bytes_of_all_tasks()));
  }

  // Drops nothing unless those below that worth free enough. Requires: the ranking is locked.
  bool shrink_to(uint64_t goal_bytes, double below_worth, Dropped& dropped) {
    uint64_t left_bytes = held_bytes;
    while (left_bytes > goal_bytes && ranking.begin()->first < below_worth) {
      auto least = ranking.extract(ranking.begin());
      if (const double worth = least.mapped()->worth(); worth > least.key()) {
        least.key() = worth;
        ranking.insert(std::move(least));
      } else {
        left_bytes -= least.mapped()->bytes;
        dropped.push_back(std::move(least));
      }
    }
    if (left_bytes > goal_bytes) {
      for (auto& spared : dropped) ranking.insert(std::move(spared));
      return false;
    }
    for (const auto& each : dropped) {
      Shelf& shelf = shelf_of(each.mapped()->key);
      const std::lock_guard lock(shelf.mutex);
      shelf.kept.erase(each.mapped()->key);
    }
    held_bytes = left_bytes;
    return true;
  }

  std::array<Shelf, 32> shelves;
  std::mutex ranking_mutex;  // It is taken before a shelf's.
  Ranking ranking;
  std::atomic<uint64_t> budget_bytes = 0;
  std::atomic<uint64_t> held_bytes = 0;
  std::atomic<double> age = 0;
  uint64_t salt = ++memos_made * 0x9e3779b97f4a7c15;
};

Memo::Memo(uint64_t budget_bytes) {
  const Unmetered unmetered;
  state_ = std::make_unique<State>();
  state_->budget_bytes = budget_bytes;
}

Memo::~Memo() = default;

Memo::Shared<void> Memo::find(const std::type_info& type, std::string_view key) {
  const Key sought(type, key);
  State::Shelf& shelf = state_->shelf_of(sought);
  const std::lock_guard lock(shelf.mutex);
  return state_->use(shelf, sought);
}

Result<Memo::Shared<void>> Memo::get(const std::type_info& type, std::string_view key,
                                     const std::function<Result<Sized>()>& make,
                                     Duration patience) {
  const Key sought(type, key);
  State::Shelf& shelf = state_->shelf_of(sought);
  const auto end_turn = [&](const Key* made) {
    const Unmetered unmetered;
    const std::lock_guard lock(shelf.mutex);
    shelf.in_making.erase(*made);
    shelf.made.notify_all();
  };
  std::unique_ptr<const Key, decltype(end_turn)> turn(nullptr, end_turn);  // `make` may throw.
  {
    std::unique_lock lock(shelf.mutex);
    if (auto known = state_->use(shelf, sought)) return known;
    if (shelf.in_making.contains(sought)) {
      const StoreWait without_a_core;
      shelf.made.wait_for(lock, patience, [&] {
        return !shelf.in_making.contains(sought) || shelf.kept.contains(sought) ||
               StoreWait::is_refused();
      });
    }
    if (auto known = state_->use(shelf, sought)) return known;
    const Unmetered unmetered;
    if (shelf.in_making.insert(sought).second) turn.reset(&sought);
  }
  const auto began = Clock::now();
  TRY_ASSIGN(const Sized made, make());
  offer(type, key, made, std::chrono::duration_cast<Duration>(Clock::now() - began));
  return made.value;
}

void Memo::offer(const std::type_info& type, std::string_view key, const Sized& made,
                 Duration took) {
  const Unmetered unmetered;
  auto entry = std::make_unique<State::Entry>(type, key);
  entry->value = made.value;
  entry->bytes = std::max<int64_t>(made.bytes, 0) + key.size() + bytes_of_bookkeeping;
  const uint64_t room_bytes = state_->room_bytes();
  if (entry->bytes > room_bytes) return;
  const auto bytes = static_cast<double>(entry->bytes);
  entry->saving = static_cast<double>(std::max<int64_t>(took.count(), 1)) / bytes;
  entry->askings = std::min(count_asking(key) + 1, most_askings);
  entry->age_at_use = state_->age += bytes / static_cast<double>(room_bytes) / budgets_per_halving;

  State::Dropped dropped;  // They are freed once the locks are released.
  const std::lock_guard ranking_lock(state_->ranking_mutex);
  if (find(type, key)) return;
  if (!state_->shrink_to(room_bytes - entry->bytes, entry->worth() - 1, dropped)) return;
  State::Entry& kept = *entry;
  state_->ranking.emplace(kept.worth(), std::move(entry));
  state_->held_bytes += kept.bytes;
  State::Shelf& shelf = state_->shelf_of(kept.key);
  const std::lock_guard lock(shelf.mutex);
  shelf.kept.emplace(kept.key, &kept);
  shelf.made.notify_all();
}

// If two threads race, one asking is lost, which does no harm.
uint32_t Memo::count_asking(std::string_view key) {
  const uint64_t hash = checksum(key) ^ state_->salt;
  std::atomic<uint32_t>& slot = askings[hash % askings.size()];
  const auto mark = static_cast<uint32_t>(hash >> 40);
  const uint32_t old = slot.load(std::memory_order_relaxed);
  const uint32_t before = old >> 8 == mark ? old & most_askings : 0;
  if (before < most_askings) slot.store(mark << 8 | (before + 1), std::memory_order_relaxed);
  return before;
}

void Memo::set_budget(uint64_t bytes) {
  state_->budget_bytes = bytes;
  trim();
}

uint64_t Memo::budget_bytes() const {
  return state_->budget_bytes;
}

uint64_t Memo::held_bytes() const {
  return state_->held_bytes;
}

void Memo::trim() {
  const uint64_t room_bytes = state_->room_bytes();
  if (state_->held_bytes <= room_bytes) return;
  const Unmetered unmetered;
  State::Dropped dropped;
  const std::lock_guard lock(state_->ranking_mutex);
  state_->shrink_to(room_bytes, HUGE_VAL, dropped);
}

Memo& process_memo() {
  static auto* const memo = [] {
    const Unmetered unmetered;
    return new Memo(256 << 20);  // Threads may outlive main.
  }();
  return *memo;
}

}  // namespace patchcensus
