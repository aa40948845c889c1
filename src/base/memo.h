// A cache in memory, for values that can be made again. For many threads at once.
//
// It is bounded by bytes, and keeps what saves most time for them. A value's *worth* is how often
// it was asked for, times the time that it took to make, over its bytes. Worth fades as other
// values are offered. A new value takes the place only of those that are worth under half as much.
// So if the same values are asked for in turn and do not all fit, a fixed part of them stays
// (journal/one-cache.md).
//
// A wrong key is a wrong answer. A key must hold all that the value depends on. Keys are compared
// whole, and values of different types never meet.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <typeinfo>

#include "base/loop.h"
#include "base/memory_meter.h"

namespace patchcensus {

class Memo {
 public:
  template <class Value>
  using Shared = std::shared_ptr<const Value>;

  // How long a thread waits for another that is making the same value, before it makes its own.
  static constexpr Duration usual_patience = std::chrono::milliseconds(250);

  explicit Memo(uint64_t budget_bytes);
  Memo(const Memo&) = delete;
  Memo& operator=(const Memo&) = delete;
  ~Memo();

  // Null if it is not kept. It never waits.
  template <class Value>
  [[nodiscard]] Shared<Value> find(std::string_view key) {
    return std::static_pointer_cast<const Value>(find(typeid(Value), key));
  }

  // If the value is not kept, `make` returns a Result<Value>, within the caller's limit on memory.
  // It may ask for other keys. An error is neither kept nor given to those who wait.
  // The value is copied once, to learn its bytes. What it holds by shared pointers is not counted.
  template <class Value>
  [[nodiscard]] Result<Shared<Value>> get(std::string_view key, const auto& make,
                                          Duration patience = usual_patience) {
    const auto make_sized = [&]() -> Result<Sized> {
      TRY_ASSIGN(const Value value, Result<Value>(make()));
      return sized_copy(value);
    };
    return get(typeid(Value), key, std::cref(make_sized), patience).map(as<Value>);
  }

  // The same for a value that cannot be copied, where `make` returns a Result<Shared<Value>>. All
  // that it leaves allocated counts as the value's bytes, and against no task.
  template <class Value>
  [[nodiscard]] Result<Shared<Value>> open(std::string_view key, const auto& make,
                                           Duration patience = usual_patience) {
    const auto make_sized = [&]() -> Result<Sized> {
      MemoryMeter size;
      const MeteredMemory metered(size);
      TRY_ASSIGN(Shared<Value> value, make());
      return Sized{std::move(value), size.held_bytes};
    };
    return get(typeid(Value), key, std::cref(make_sized), patience).map(as<Value>);
  }

  // Offers a copy of a value that took so long to make. One that is kept already stays.
  template <class Value>
  void put(std::string_view key, const Value& value, Duration took) {
    offer(typeid(Value), key, sized_copy(value), took);
  }

  // Notes that the key is asked for, and says how often it was before, up to 255. It keeps only a
  // hash, so it forgets old keys and is wrong once in millions. Let it decide only what to build.
  uint32_t count_asking(std::string_view key);

  void set_budget(uint64_t bytes);
  [[nodiscard]] uint64_t budget_bytes() const;
  [[nodiscard]] uint64_t held_bytes() const;

  // Drops values until they fit the budget, and what the process's tasks leave of their limit.
  void trim();

 private:
  struct Sized {
    Shared<void> value;
    int64_t bytes = 0;
  };
  struct State;

  template <class Value>
  static Shared<Value> as(const Shared<void>& value) {
    return std::static_pointer_cast<const Value>(value);
  }

  template <class Value>
  static Sized sized_copy(const Value& value) {
    MemoryMeter size;
    const MeteredMemory metered(size);
    Sized copy{std::make_shared<const Value>(value), size.held_bytes};
    if constexpr (std::is_same_v<Value, std::string>) {  // Under a sanitizer, no meter counts.
      copy.bytes = std::max(copy.bytes, std::ssize(value));
    }
    return copy;
  }

  Shared<void> find(const std::type_info& type, std::string_view key);
  Result<Shared<void>> get(const std::type_info& type, std::string_view key,
                           const std::function<Result<Sized>()>& make, Duration patience);
  void offer(const std::type_info& type, std::string_view key, const Sized& made, Duration took);

  std::unique_ptr<State> state_;
};

// The one that a process's work shares. It has 256 MiB, or on a worker a third of the tasks' limit.
// Tasks that need the memory take it back. Keys about a map begin with PackedMap::memo_key().
[[nodiscard]] Memo& process_memo();

}  // namespace patchcensus
