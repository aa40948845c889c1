#include "store/hang_guard.h"

#include <future>

#include "base/hang_watch.h"
#include "net/offload_pool.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

constexpr Duration look_every = 500ms;

// On a mount that hangs for good, a control node loses four a minute for each of a few callers.
constexpr size_t most_threads = 1024;

OffloadPool& threads() {
  static auto* const pool = new OffloadPool(most_threads, 1min);  // Its threads may outlive main.
  return *pool;
}

template <class T>
Result<T> run_guarded(std::function<Result<T>()> call) {
  struct Errand {
    Pulse pulse;
    std::promise<Result<T>> outcome;
  };
  const auto errand = std::make_shared<Errand>();
  auto outcome = errand->outcome.get_future();
  // A call that is given up before it has got a thread is not made.
  threads().post([weak = std::weak_ptr(errand), call = std::move(call)] {
    const auto wanted = weak.lock();
    if (!wanted) return;
    const Pulse::Scope watched(&wanted->pulse);
    wanted->outcome.set_value(call());
  });
  uint64_t signs_seen = 0;
  for (Duration silence{}; silence < hang_limit; silence += look_every) {
    const bool has_ended = outcome.wait_for(look_every) == std::future_status::ready;
    if (const uint64_t signs = errand->pulse.signs(); std::exchange(signs_seen, signs) != signs) {
      show_life();
      silence = {};
    }
    if (has_ended) return outcome.get();
  }
  return hung_store_call();
}

class GuardedStore final : public Store {
 public:
  explicit GuardedStore(std::shared_ptr<Store> store) : store_(std::move(store)) {}

  Result<> put(const std::string& key, std::string_view bytes) override {
    return guarded(&Store::put, key, std::string(bytes));
  }
  Result<std::string> get(const std::string& key) override { return guarded(&Store::get, key); }
  Result<> remove(const std::string& key) override { return guarded(&Store::remove, key); }
  Result<std::vector<ObjectInfo>> list(const std::string& folder) override {
    return guarded(&Store::list, folder);
  }
  Result<std::vector<std::string>> list_folders(const std::string& folder) override {
    return guarded(&Store::list_folders, folder);
  }

 private:
  template <class T, class... Parameters, class... Values>
  Result<T> guarded(Result<T> (Store::*method)(Parameters...), const Values&... values) {
    return run_guarded<T>(std::bind_front(method, store_, values...));
  }

  const std::shared_ptr<Store> store_;
};

}  // namespace

Result<> unless_it_hangs(std::function<Result<>()> call) {
  return run_guarded<void>(std::move(call));
}

std::shared_ptr<Store> guarded_against_hangs(std::shared_ptr<Store> store) {
  return std::make_shared<GuardedStore>(std::move(store));
}

}  // namespace patchcensus
