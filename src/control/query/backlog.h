// The queries that a node has yet to prepare, and how long a further one would wait behind them.
//
// Visitors take turns (control/gate.h). So a query waits behind all of its own visitor's, but
// behind only one of each other visitor's.
#pragma once

#include <algorithm>
#include <list>
#include <map>
#include <memory>
#include <string>

#include "base/loop.h"

namespace patchcensus {

class Backlog {
 public:
  explicit Backlog(size_t threads) : threads_(threads) {}

  // The query counts until the result is dropped.
  [[nodiscard]] std::shared_ptr<void> add(const std::string& account, const std::string& visitor,
                                          Instant now) {
    if (visitor.empty()) return add_to(accounts_, {account, ""}, now);
    const bool is_first = !visitors_.contains({account, visitor});
    return std::make_shared<std::pair<std::shared_ptr<void>, std::shared_ptr<void>>>(
        add_to(visitors_, {account, visitor}, now),
        is_first ? add_to(accounts_, {account, ""}, now) : nullptr);
  }

  [[nodiscard]] Duration wait_of(const std::string& account, const std::string& visitor,
                                 Instant now) const {
    return std::max(wait_in(accounts_, {account, ""}, now),
                    wait_in(visitors_, {account, visitor}, now));
  }

 private:
  using Asker = std::pair<std::string, std::string>;
  using Queues = std::map<Asker, std::list<Instant>>;  // Since when each query has counted.

  static std::shared_ptr<void> add_to(Queues& queues, const Asker& asker, Instant now) {
    const auto own = queues.try_emplace(asker).first;
    const auto place = own->second.insert(own->second.end(), now);
    return {&*place, [&queues, own, place](void* /*since*/) {
              own->second.erase(place);
              if (own->second.empty()) queues.erase(own);
            }};
  }

  // One that has a thread may take long by itself.
  [[nodiscard]] Duration wait_in(const Queues& queues, const Asker& asker, Instant now) const {
    const auto own = queues.find(asker);
    const size_t with_threads = threads_ / std::max<size_t>(accounts_.size(), 1);
    if (own == queues.end() || own->second.size() <= with_threads) return {};
    return now - *std::next(own->second.begin(), static_cast<ptrdiff_t>(with_threads));
  }

  size_t threads_;
  Queues accounts_;
  Queues visitors_;
};

}  // namespace patchcensus
