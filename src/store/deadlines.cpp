#include "store/deadlines.h"

#include <algorithm>

#include "base/hang_watch.h"
#include "base/memory_meter.h"
#include "base/working_for.h"
#include "net/offload_pool.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

constexpr Duration look_every = 500ms;

// A larger object is not worth a copy. A bucket's client gives up by itself once it has stalled.
constexpr size_t most_bytes_to_repeat = 4 << 20;

// On a mount that hangs for good, a control node loses four a minute for each of a few callers.
constexpr size_t most_threads = 1024;

std::atomic<int> lost_threads = 0;

OffloadPool& threads() {
  static auto* const pool = new OffloadPool(most_threads, 1min);  // Its threads may outlive main.
  return *pool;
}

// Where the slow tail of some kind of call begins. It settles where 4% of them are late.
class Tail {
 public:
  [[nodiscard]] Duration on_call() {
    const std::lock_guard lock(mutex_);
    credit_ = std::min(credit_ + 1, 10 * calls_per_repeat);
    return std::exchange(start_, std::max<Duration>(50ms, start_ * 99 / 100));
  }

  // Whether to repeat a call that has been silent for so long. A store that is slow for all calls
  // must not get twice as many.
  [[nodiscard]] bool on_late_call(Duration silence) {
    const std::lock_guard lock(mutex_);
    start_ = std::clamp<Duration>(silence * 13 / 10, start_, 2s);
    if (credit_ < calls_per_repeat) return false;
    credit_ -= calls_per_repeat;
    return true;
  }

 private:
  static constexpr int calls_per_repeat = 20;

  std::mutex mutex_;
  Duration start_ = 200ms;
  int credit_ = 0;
};

// One call, which may be made twice.
template <class T>
struct Errand : std::enable_shared_from_this<Errand<T>> {
  std::function<Result<T>()> call;
  Pulse pulse;
  std::mutex mutex;
  std::condition_variable ended;
  int under_way = 0;
  std::optional<Result<T>> outcome;
  std::optional<std::string> job_id;  // For which the caller works.
  bool counts_if_lost = false;
  bool is_lost = false;

  // A call that is given up before it has got a thread is not made.
  void begin() {
    ++under_way;
    threads().post([weak = this->weak_from_this()] {
      const auto wanted = weak.lock();
      if (!wanted) return;
      const Pulse::Scope watched(&wanted->pulse);
      std::optional<WorkingFor> working;
      if (wanted->job_id) working.emplace(*wanted->job_id);
      wanted->take(wanted->call());
    });
  }

  void take(Result<T> answer) {
    const std::lock_guard lock(mutex);
    const bool is_last = --under_way == 0;
    if (is_lost) --lost_threads;
    if (outcome || (!answer && answer.error().problem == Problem::unavailable && !is_last)) return;
    outcome = std::move(answer);
    ended.notify_one();
  }

  Result<T> run(Tail* tail) {
    std::unique_lock lock(mutex);
    begin();
    const Duration period = tail != nullptr ? tail->on_call() : look_every;
    uint64_t signs_seen = 0;
    for (Duration silence{}; silence < hang_limit; silence += period) {
      ended.wait_for(lock, period, [this] { return outcome.has_value(); });
      const uint64_t signs = pulse.signs();
      const bool is_alive = std::exchange(signs_seen, signs) != signs;
      if (is_alive) {
        show_life();
        silence = {};
      }
      if (outcome) return std::move(*outcome);
      if (!is_alive && tail != nullptr && std::exchange(tail, nullptr)->on_late_call(period))
        begin();
    }
    is_lost = counts_if_lost && pulse.has_begun();
    if (is_lost) ++lost_threads;
    return fail(Problem::unavailable,
                "A call to the store seems to hang on this node; check its mount.");
  }
};

// Blocks pass between the threads both ways. So the caller's meter counts none of them, but only
// its own copy of the answer.
template <class T, class MakeCall>
Result<T> in_time(Tail* tail, bool counts_if_lost, MakeCall make_call) {
  MemoryMeter apart;
  std::optional<MeteredMemory> uncounted(std::in_place, apart);
  const auto errand = std::make_shared<Errand<T>>();
  errand->call = make_call();
  errand->counts_if_lost = counts_if_lost;
  if (const std::string* job_id = WorkingFor::job_of_this_thread()) errand->job_id = *job_id;
  const Result<T> answer = errand->run(tail);
  uncounted.reset();
  Result<T> own = answer;
  uncounted.emplace(apart);
  return own;
}

// Each of these keys has one content for good, and means no harm if it comes back once it has been
// removed. That is not so for an upload, or for the witness's notes. And a stamp that has been
// proven must not also land in an old copy.
bool may_be_written_late(const std::string& key) {
  return key.starts_with("maps/") || key.starts_with("results/") ||
         (key.starts_with("ledger/") && key.find("/held_") != std::string::npos);
}

class TimelyStore final : public Store {
 public:
  explicit TimelyStore(std::shared_ptr<Store> store) : store_(std::move(store)) {}

  Result<> put(const std::string& key, std::string_view bytes) override {
    if (is_bucket_ && bytes.size() > most_bytes_to_repeat) return store_->put(key, bytes);
    return in_time<void>(
        is_bucket_ && may_be_written_late(key) ? &writes_ : nullptr, !is_bucket_,
        [&] { return std::bind_front(&Store::put, store_, key, std::string(bytes)); });
  }
  // A bucket that copies much sends too little for a sign of life.
  Result<> copy(const std::string& from, const std::string& to) override {
    return is_bucket_ ? store_->copy(from, to) : Store::copy(from, to);
  }
  Result<> remove(const std::string& key) override {
    return in_time<void>(nullptr, !is_bucket_,
                         [&] { return std::bind_front(&Store::remove, store_, key); });
  }
  Result<> remove_markers(const std::string& folder) override {
    return store_->remove_markers(folder);
  }
  // A bucket's client watches and repeats its reads by itself, without a thread for each.
  Result<std::string> get(const std::string& key) override {
    return is_bucket_ ? store_->get(key) : read(&Store::get, key);
  }
  Result<std::string> get_range(const std::string& key, uint64_t offset,
                                uint64_t size_bytes) override {
    return is_bucket_ ? store_->get_range(key, offset, size_bytes)
                      : read(&Store::get_range, key, offset, size_bytes);
  }
  std::vector<Result<std::string>> get_ranges(std::span<const StoreRange> ranges) override {
    return is_bucket_ ? store_->get_ranges(ranges) : Store::get_ranges(ranges);
  }
  Result<std::vector<ObjectInfo>> list(const std::string& folder) override {
    return read(&Store::list, folder);
  }
  Result<std::vector<std::string>> list_folders(const std::string& folder) override {
    return read(&Store::list_folders, folder);
  }
  // A read of the file itself would have no deadline. This path leaves it to get().
  [[nodiscard]] std::optional<std::filesystem::path> file_of(
      const std::string& key) const override {
    return store_->file_of(key) ? std::optional(std::filesystem::path()) : std::nullopt;
  }
  [[nodiscard]] size_t puts_at_once() const override { return store_->puts_at_once(); }

 private:
  template <class T, class... Parameters, class... Values>
  Result<T> read(Result<T> (Store::*method)(Parameters...), const Values&... values) {
    return in_time<T>(is_bucket_ ? &listings_ : nullptr, !is_bucket_,
                      [&] { return std::bind_front(method, store_, values...); });
  }

  const std::shared_ptr<Store> store_;
  const bool is_bucket_ = store_->is_remote();
  Tail listings_;
  Tail writes_;
};

}  // namespace

int threads_lost_in_a_folder() {
  return lost_threads;
}

Result<> unless_it_hangs(std::function<Result<>()> call) {
  return in_time<void>(nullptr, /*counts_if_lost=*/false, [&] { return std::move(call); });
}

std::shared_ptr<Store> with_deadlines(std::shared_ptr<Store> store) {
  return std::make_shared<TimelyStore>(std::move(store));
}

}  // namespace patchcensus
