#include "engine/nats_engine.h"

#include "base/check.h"
#include "engine/lane_thread.h"
#include "engine/silence.h"

namespace patchcensus {
namespace {

constexpr auto longest_farewell = std::chrono::milliseconds(500);

// The side of the engine that lives on the loop's thread.
class ThreadedEngine final : public NatsEngine {
 public:
  ThreadedEngine(Loop& loop, NatsSettings settings) : loop_(loop), settings_(std::move(settings)) {}
  ThreadedEngine(const ThreadedEngine&) = delete;
  ThreadedEngine& operator=(const ThreadedEngine&) = delete;
  ~ThreadedEngine() override {
    *alive_ = false;
    for (LaneState& lane : lanes_) lane.thread->ask_to_stop(loop_.now() + longest_farewell);
  }

  Result<> make_lanes() {
    for (const std::string& url : settings_.lane_urls) {
      TRY_ASSIGN(auto dialer, make_nats_dialer(settings_, url));
      lanes_.push_back({std::make_unique<LaneThread>(settings_, lanes_.size(), std::move(dialer))});
    }
    return {};
  }

  void start(EngineListener& listener) override {
    listener_ = &listener;
    for (Lane lane = 0; lane < lanes_.size(); ++lane) lanes_[lane].thread->start(reporter(lane));
    watch_for_silence();
  }

  void send(Lane lane, std::string_view address, std::string message) override {
    if (address.empty()) return;
    submit(lane, {std::string(address), std::move(message)});
  }

  [[nodiscard]] Duration lag(Lane lane) const override { return lanes_[lane].thread->lag(); }

 private:
  struct LaneState {
    std::unique_ptr<LaneThread> thread;
    uint64_t session = 0;  // The one that the listener knows to be up; 0 while down.
    SilenceJudge judge;
  };

  void submit(Lane lane, LaneCommand command) {
    CHECK(lane < lanes_.size(), "there is no lane {}", lane);
    lanes_[lane].thread->submit(lanes_[lane].session, std::move(command));
  }

  LaneThread::Report reporter(Lane lane) {
    return
        [this, lane, &loop = loop_, alive = alive_](uint64_t session, auto events, uint64_t bytes) {
          loop.after({}, [this, lane, alive, session, bytes, events = std::move(events)]() mutable {
            for (LaneEvent& event : events) {
              if (*alive) tell_listener(lane, session, std::move(event));
            }
            if (*alive) lanes_[lane].thread->on_handled(bytes);
          });
        };
  }

  void tell_listener(Lane lane, uint64_t session, LaneEvent event) {
    switch (event.kind) {
      case LaneEvent::Kind::up:
        lanes_[lane].session = session;
        return listener_->on_lane_up(lane);
      case LaneEvent::Kind::down:
        lanes_[lane].session = 0;
        return listener_->on_lane_down(lane);
      case LaneEvent::Kind::message:
        return listener_->on_message(lane, std::move(event.bytes));
    }
  }

  void watch_for_silence() {
    const Duration tick = vigilance_of(settings_.control).tick;
    const Instant due = next_beat(loop_.now() + tick / 2, tick);
    loop_.after(due - loop_.now(), [this, alive = alive_, tick, late_from = due + tick] {
      if (!*alive) return;
      for (LaneState& lane : lanes_) {
        const uint64_t signs = lane.thread->signs_of_life();
        const auto lag_ticks = static_cast<int>(lane.thread->lag() / tick);
        if (lane.thread->connected() && lane.judge.tick(signs, loop_.now() > late_from, lag_ticks,
                                                        lane.thread->unechoed_bytes())) {
          lane.thread->cut(signs);
        }
      }
      watch_for_silence();
    });
  }

  Loop& loop_;
  const NatsSettings settings_;
  EngineListener* listener_ = nullptr;
  const std::shared_ptr<bool> alive_ = std::make_shared<bool>(true);  // For what is on the loop.
  std::vector<LaneState> lanes_;
};

}  // namespace

Result<std::unique_ptr<NatsEngine>> open_nats_engine(Loop& loop, const NatsSettings& settings) {
  if (settings.address.empty()) {
    return fail(Problem::bad_input, "This node has no name to be reached by; give it one.");
  }
  auto engine = std::make_unique<ThreadedEngine>(loop, settings);
  TRY(engine->make_lanes());
  return engine;
}

}  // namespace patchcensus
