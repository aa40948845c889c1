#include "ledger/sealed_value.h"

#include "base/bytes.h"

namespace patchcensus {
namespace {

constexpr std::string_view value_tag = "PCkv";

uint64_t checksum_of(std::string_view key, std::string_view value) {
  return checksum(key) * 3 + checksum(value);
}

}  // namespace

std::string seal_value(std::string_view key, std::string_view value) {
  Writer sealed;
  sealed.raw(value_tag);
  sealed.fixed(checksum_of(key, value));
  sealed.raw(value);
  return sealed.take();
}

std::optional<std::string_view> unseal_value(std::string_view key, std::string_view stored) {
  Reader reader(stored);
  const bool has_tag = reader.raw(value_tag.size()) == value_tag;
  const auto expected = reader.fixed<uint64_t>();
  if (!has_tag || !reader.ok() || expected != checksum_of(key, reader.rest())) return std::nullopt;
  return reader.rest();
}

}  // namespace patchcensus
