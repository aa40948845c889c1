// A store that refuses every change.
#pragma once

#include "store/store.h"

namespace patchcensus {

class ReadOnlyStore final : public Store {
 public:
  ReadOnlyStore(std::shared_ptr<Store> store, Error refusal)
      : store_(std::move(store)), refusal_(std::move(refusal)) {}

  Result<> put(const std::string& /*key*/, std::string_view /*bytes*/) override {
    return fail(refusal_);
  }
  Result<> remove(const std::string& /*key*/) override { return fail(refusal_); }

  Result<std::string> get(const std::string& key) override { return store_->get(key); }
  Result<std::string> get_range(const std::string& key, uint64_t offset,
                                uint64_t size_bytes) override {
    return store_->get_range(key, offset, size_bytes);
  }
  std::vector<Result<std::string>> get_ranges(std::span<const StoreRange> ranges) override {
    return store_->get_ranges(ranges);
  }
  Result<std::vector<ObjectInfo>> list(const std::string& folder) override {
    return store_->list(folder);
  }
  Result<std::vector<std::string>> list_folders(const std::string& folder) override {
    return store_->list_folders(folder);
  }
  [[nodiscard]] std::optional<std::filesystem::path> file_of(
      const std::string& key) const override {
    return store_->file_of(key);
  }

 private:
  const std::shared_ptr<Store> store_;
  const Error refusal_;
};

}  // namespace patchcensus
