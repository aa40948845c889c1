// The outcomes of one call of Store::get_ranges, for a thread that has a meter.
//
// Other threads may allocate those bytes, and a task that freed them would seem to hold less than
// it does. So no meter counts them, and the task copies what it keeps.
#pragma once

#include "base/memory_meter.h"
#include "store/store.h"

namespace patchcensus {

class RoundOfReads {
 public:
  explicit RoundOfReads(const std::function<std::vector<Result<std::string>>()>& read) {
    MemoryMeter unlimited;
    const MeteredMemory not_the_tasks(unlimited);
    outcomes_ = read();
  }
  RoundOfReads(Store& store, std::span<const StoreRange> ranges)
      : RoundOfReads([&] { return store.get_ranges(ranges); }) {}
  RoundOfReads(const RoundOfReads&) = delete;
  RoundOfReads& operator=(const RoundOfReads&) = delete;
  ~RoundOfReads() {
    MemoryMeter unlimited;
    const MeteredMemory not_the_tasks(unlimited);
    const auto freed = std::move(outcomes_);
  }

  [[nodiscard]] const Result<std::string>& operator[](size_t range) const {
    return outcomes_[range];
  }

 private:
  std::vector<Result<std::string>> outcomes_;
};

}  // namespace patchcensus
