// The one clock and the one list of events that everything in a run shares.
#pragma once

#include <spdlog/spdlog.h>

#include <map>
#include <string>
#include <vector>

#include "sim/dice.h"

namespace patchcensus::sim {

using namespace std::chrono_literals;

// The odds of each small mishap, at each step where it could happen. All zero in calm weather.
struct Weather {
  double drop = 0;
  double duplicate = 0;
  double overtake = 0;  // A message is held up, and later ones pass it.
  double lag = 0;       // A message or a blocking call is slow.
  double ledger_error = 0;
  double store_error = 0;
  double sudden_death = 0;  // Just after a message, a write or a commit.
  Instant until;

  bool ledger_is_down = false;
  bool store_is_down = false;
};

using Counts = std::map<std::string, uint64_t, std::less<>>;

class World {
 public:
  explicit World(uint64_t seed) : dice(seed) {}

  [[nodiscard]] Instant now() const { return now_; }
  void at(Instant when, std::function<void()> event);
  void after(Duration delay, std::function<void()> event) { at(now_ + delay, std::move(event)); }

  // Stops early at the first broken promise.
  void run_for(Duration span);

  // Lets the world go on in the middle of a blocking call, unless it is doing so already.
  void stall(Duration span);

  // For a call whose sender has given up on it: any moment before the weather clears.
  [[nodiscard]] Instant some_time_late();

  // Counts it, and tells it when a run is replayed.
  void note(std::string_view what, std::string_view detail = "");

  template <class... Args>
  void require(bool holds, std::string_view promise, fmt::format_string<Args...> sentence,
               Args&&... args) {
    if (holds || !broken_.empty()) return;
    broken_ = fmt::format("[{}] {}", promise, fmt::format(sentence, std::forward<Args>(args)...));
  }

  [[nodiscard]] const std::string& broken_promise() const { return broken_; }
  [[nodiscard]] uint64_t events() const { return events_run_; }

  // Of the time and the order of every event so far.
  [[nodiscard]] uint64_t fingerprint() const { return fingerprint_; }

  void forget_events() { events_.clear(); }

  Dice dice;
  Weather weather;
  Counts counts;
  std::map<std::string, uint64_t> checksum_of_key;  // Of what was first sent to the store under it.

 private:
  struct Event {
    Instant when;
    uint64_t number = 0;
    std::function<void()> run;
  };

  static bool is_later(const Event& a, const Event& b) {
    return std::tie(a.when, a.number) > std::tie(b.when, b.number);
  }

  Instant now_;
  std::vector<Event> events_;  // A heap.
  uint64_t events_made_ = 0;
  uint64_t events_run_ = 0;
  uint64_t fingerprint_ = 0;
  bool stalled_ = false;
  std::string broken_;
};

}  // namespace patchcensus::sim
