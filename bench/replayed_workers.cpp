// Many workers of one core in one process, for bench/scale.py.
//
//     replayed_workers CONFIG FIRST COUNT FOLDER CORE_SECONDS
//
// Each has its own connections and threads, and the logic that ships. But a large job's leaf is
// computed only once, and its answer is kept in FOLDER. From then on, the leaf waits on an imagined
// core for its share of CORE_SECONDS. So plans, messages and merges are real, and a thousand
// workers fit on one machine.
//
// For each line of input it prints how many messages have passed. It ends with its input.
#include <spdlog/spdlog.h>
#include <unistd.h>
#include <fstream>
#include <iostream>
#include <thread>

#include "cluster/worker.h"
#include "net/asio_loop.h"
#include "node/node_dir.h"
#include "node/process.h"
#include "store/cluster_store.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

std::atomic<uint64_t> messages = 0;

// A message between two workers counts where it arrives.
class CountingEngine final : public Engine, public EngineListener {
 public:
  explicit CountingEngine(std::unique_ptr<NatsEngine> real) : real_(std::move(real)) {}

  void start(EngineListener& listener) {
    listener_ = &listener;
    real_->start(*this);
  }

  void send(Lane lane, std::string_view address, std::string message) override {
    messages += address.starts_with("worker-") ? 0 : 1;
    real_->send(lane, address, std::move(message));
  }
  [[nodiscard]] Duration lag(Lane lane) const override { return real_->lag(lane); }

  void on_lane_up(Lane lane) override { listener_->on_lane_up(lane); }
  void on_lane_down(Lane lane) override { listener_->on_lane_down(lane); }
  void on_message(Lane lane, std::string message) override {
    ++messages;
    listener_->on_message(lane, std::move(message));
  }

 private:
  std::unique_ptr<NatsEngine> real_;
  EngineListener* listener_ = nullptr;
};

double cost_in(const WorkArea& area, const Rect& rect) {
  double cost = 0;
  for (int64_t row = rect.row; row < rect.end_row(); row += area.grain.rows) {
    for (int64_t col = rect.col; col < rect.end_col(); col += area.grain.cols)
      cost += area.cost_of(intersect({col, row, area.grain.cols, area.grain.rows}, rect));
  }
  return cost;
}

class Recordings {
 public:
  Recordings(Workloads& workloads, std::string folder, double job_seconds)
      : workloads_(workloads), folder_(std::move(folder)), job_seconds_(job_seconds) {}

  // Its effort is the time that the leaf is to take.
  Result<Product> answer_to(const Task& task, const TaskScope& scope, LeafWatch& watch) {
    const uint64_t key = checksum(task.order.request + task.order.carried + to_string(scope.rect));
    const std::string path = fmt::format("{}/{:016x}", folder_, key);
    if (!std::filesystem::exists(path)) TRY(record(task, scope, watch, path));
    std::ifstream file(path);
    double share = 0;
    size_t size = 0;
    (file >> share >> size).get();
    Product product{std::string(size, 0)};
    file.read(product.bytes.data(), std::ssize(product.bytes));
    product.effort.cpu_microseconds = static_cast<uint64_t>(1e6 * share * job_seconds_);
    return product;
  }

 private:
  Result<> record(const Task& task, const TaskScope& scope, LeafWatch& watch,
                  const std::string& path) {
    std::unique_lock lock(one_at_a_time_, std::defer_lock);
    while (!lock.try_lock_for(100ms)) show_life();
    if (std::filesystem::exists(path)) return {};
    TRY_ASSIGN(const Product product, workloads_.run_leaf(task.order, task.plan, scope, watch));
    TRY_ASSIGN(const auto workload, workloads_.open(task.order, task.plan, &scope));
    const WorkArea area = workload->work_area(task.plan);
    const std::string draft = fmt::format("{}.{}", path, getpid());
    std::ofstream(draft) << cost_in(area, scope.rect) / cost_in(area, area.map) << ' '
                         << product.bytes.size() << '\n'
                         << product.bytes;
    std::filesystem::rename(draft, path);
    return {};
  }

  Workloads& workloads_;
  std::string folder_;
  double job_seconds_;
  std::timed_mutex one_at_a_time_;
};

class ImaginedCore {
 public:
  // Leaves take turns. One that is called off gives back the rest of its time.
  void spend(Duration time, const LeafWatch& watch) {
    std::unique_lock lock(mutex_);
    const auto end = free_at_ = std::max(free_at_, Clock::now()) + time;
    lock.unlock();
    while (Clock::now() < end && !watch.should_stop())
      std::this_thread::sleep_until(std::min(end, Clock::now() + 50ms));
    lock.lock();
    free_at_ -= std::clamp<Clock::duration>(end - Clock::now(), {}, time);
  }

 private:
  std::mutex mutex_;
  Clock::time_point free_at_;
};

void run_worker(Config config, uint32_t number, Workloads& workloads, Recordings& recordings) {
  config.name = fmt::format("worker-{}", number);
  AsioLoop loop(Worker::offload_threads_per_core, 3s);
  const NatsSettings lanes = engine_settings(config);
  CountingEngine engine(open_nats_engine(loop, lanes).value());
  Runtime runtime{loop, engine, workloads, lanes.address};
  ImaginedCore core;
  runtime.run_leaf = [&, compute = runtime.run_leaf](const Task& task, const TaskScope& scope,
                                                     LeafWatch& watch) {
    if (task.order.urgent) return compute(task, scope, watch);
    Result<Product> product = recordings.answer_to(task, scope, watch);
    if (product) core.spend(Duration(product->effort.cpu_microseconds), watch);
    return product;
  };
  Worker worker(runtime, {.name = config.name, .number = number, .memory = config.settings.memory});
  engine.start(worker);
  loop.run();
}

[[noreturn]] void run_workers(const std::vector<std::string>& words) {
  raise_open_file_limit();
  const Config config = load_config(words[0]).value();
  const auto store = open_cluster_store(config.store, config.cluster_id).value();
  CHECK(store->check(), "the store is not the cluster's");
  Workloads workloads(store, {}, {}, config.settings.memory.task_bytes);
  Recordings recordings(workloads, words[3], std::stod(words[4]));
  const uint32_t first = std::stoul(words[1]);
  for (uint32_t number = first; number < first + std::stoul(words[2]); ++number)
    std::thread(run_worker, config, number, std::ref(workloads), std::ref(recordings)).detach();
  for (std::string line; std::getline(std::cin, line);) std::cout << messages << '\n' << std::flush;
  _exit(0);
}

}  // namespace
}  // namespace patchcensus

int main(int argc, char** argv) {
  if (argc != 6) {
    fmt::print(stderr, "Usage: replayed_workers CONFIG FIRST COUNT FOLDER CORE_SECONDS\n");
    return 2;
  }
  spdlog::set_level(spdlog::level::off);
  patchcensus::run_workers({argv + 1, argv + argc});
}
