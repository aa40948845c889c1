#include "cluster/write_check.h"

#include <algorithm>

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

constexpr Duration probe_every = 1s;
constexpr Duration refuse_work_after = 4s;
constexpr size_t passes_to_remember = 256;

// Beyond these, a worker must ask again.
constexpr size_t most_folders_waiting = 256;
constexpr size_t most_askers_waiting = 4096;

}  // namespace

bool WriteCheck::lets_start(const Order& order) {
  if (order.probe_folder.empty() || std::ranges::count(passed_, order.probe_folder) > 0)
    return true;
  if (!folder_.empty()) return false;
  folder_ = order.probe_folder;
  probe(++checks_);
  runtime_.loop.after(refuse_work_after, [this, check = checks_] { refuse_unless_passed(check); });
  return false;
}

// The probe is put each time, since the worker may have been given the real store meanwhile.
void WriteCheck::probe(uint64_t check) {
  if (!is_under_way(check)) return;
  runtime_.steps.offload_or_give_up(
      [&store = runtime_.workloads.store(), key = folder_ + runtime_.address] {
        return store.put(key, "");
      },
      [this, check](const Result<>& written) {
        if (!is_under_way(check)) return;
        trouble_ = written ? "" : written.error().message;
        runtime_.loop.after(probe_every, [this, check] { probe(check); });
        if (!written) return;
        for (const Lane lane : runtime_.lanes_up) {
          runtime_.engine.send(lane, control_address, encode(Probe{runtime_.address, folder_}));
        }
      });
}

void WriteCheck::refuse_unless_passed(uint64_t check) {
  if (!is_under_way(check)) return;
  hooks_.set_refusal(!trouble_.empty()
                         ? trouble_
                         : "What this node writes to the store, no control node has found; check "
                           "that it has the store itself and not a copy of it.");
}

void WriteCheck::on_found(const ProbeFound& found) {
  if (folder_.empty() || found.folder != folder_) return;
  passed_.push_back(std::exchange(folder_, ""));
  if (passed_.size() > passes_to_remember) passed_.pop_front();
  hooks_.set_refusal("");
  hooks_.on_passed();
}

void ProbeFinder::on_probe(Lane lane, const Probe& probe) {
  auto same = std::ranges::find(waiting_, probe.folder, &decltype(waiting_)::value_type::first);
  if (same == waiting_.end()) {
    if (waiting_.size() >= most_folders_waiting) return;
    same = waiting_.insert(same, {probe.folder, {}});
  }
  if (same->second.size() < most_askers_waiting) same->second[probe.worker] = lane;
  look();
}

void ProbeFinder::look() {
  if (waiting_.empty() || std::exchange(is_looking_, true)) return;
  const auto next = std::move(waiting_.front());
  waiting_.pop_front();
  runtime_.steps.offload_or_give_up(
      [&store = runtime_.workloads.store(), folder = next.first] { return store.list(folder); },
      [this, next](const Result<std::vector<ObjectInfo>>& probes) {
        const auto& [folder, askers] = next;
        Askers found;
        for (const ObjectInfo& probe : probes.value_or(std::vector<ObjectInfo>())) {
          const auto asker = askers.find(probe.key.substr(folder.size()));
          if (asker != askers.end()) found.insert(*asker);
        }
        if (!found.empty()) answer(folder, found);
        is_looking_ = false;
        look();
      });
}

// This node may have the same replica as those workers.
void ProbeFinder::answer(const std::string& folder, const Askers& askers) {
  runtime_.once_store_is_proven([this, folder, askers] {
    for (const auto& [address, lane] : askers) {
      runtime_.engine.send(lane, address, encode(ProbeFound{folder}));
    }
  });
}

}  // namespace patchcensus
