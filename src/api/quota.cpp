#include "api/quota.h"

#include <map>
#include <mutex>

namespace patchcensus {

struct Quota::Accounts {
  std::mutex mutex;
  uint64_t free_bytes = 0;
  std::map<std::string, uint64_t> held_bytes;                              // By user.
  std::map<std::pair<std::string, std::string>, uint64_t> visitors_bytes;  // None is zero.
};

Quota::Quota(uint64_t total_bytes)
    : total_bytes_(total_bytes), accounts_(std::make_shared<Accounts>()) {
  accounts_->free_bytes = total_bytes;
}

std::shared_ptr<void> Quota::take(const std::string& user, uint64_t bytes,
                                  const std::string& visitor) {
  const std::lock_guard lock(accounts_->mutex);
  const bool is_visitors = !visitor.empty() && bytes > 0;
  const std::pair asker(user, visitor);
  uint64_t needed = bytes;
  if (is_visitors) {
    const auto own = accounts_->visitors_bytes.find(asker);
    const uint64_t spare = most_per_user() - most_per_visitor();
    if (bytes + (own == accounts_->visitors_bytes.end() ? 0 : own->second) > spare / 8)
      needed += spare;
  }
  uint64_t& held = accounts_->held_bytes[user];
  if (needed > accounts_->free_bytes || held + needed > accounts_->free_bytes - needed)
    return nullptr;
  held += bytes;
  accounts_->free_bytes -= bytes;
  if (is_visitors) accounts_->visitors_bytes[asker] += bytes;
  return {&held, [accounts = accounts_, bytes, is_visitors, asker](uint64_t* account) {
            const std::lock_guard giving_back(accounts->mutex);
            *account -= bytes;
            accounts->free_bytes += bytes;
            if (is_visitors && (accounts->visitors_bytes[asker] -= bytes) == 0)
              accounts->visitors_bytes.erase(asker);
          }};
}

}  // namespace patchcensus
