#include "api/quota.h"

#include <map>
#include <mutex>

namespace patchcensus {

struct Quota::Accounts {
  std::mutex mutex;
  uint64_t free_bytes = 0;
  std::map<std::string, uint64_t> held_bytes;  // By user.
};

Quota::Quota(uint64_t total_bytes)
    : total_bytes_(total_bytes), accounts_(std::make_shared<Accounts>()) {
  accounts_->free_bytes = total_bytes;
}

std::shared_ptr<void> Quota::take(const std::string& user, uint64_t bytes) {
  const std::lock_guard lock(accounts_->mutex);
  uint64_t& held = accounts_->held_bytes[user];
  if (bytes > accounts_->free_bytes || held + bytes > accounts_->free_bytes - bytes) return nullptr;
  held += bytes;
  accounts_->free_bytes -= bytes;
  return {&held, [accounts = accounts_, bytes](uint64_t* account) {
            const std::lock_guard giving_back(accounts->mutex);
            *account -= bytes;
            accounts->free_bytes += bytes;
          }};
}

}  // namespace patchcensus
