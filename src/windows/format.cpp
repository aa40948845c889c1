// The compiled part of fmt. Its print() throws if a write fails, but text for stderr may be lost.
#include <fmt/format.h>

namespace std {
inline size_t write_or_lose(const void* items, size_t size, size_t count, FILE* file) {
  const size_t done = fwrite(items, size, count, file);
  return file == stderr ? count : done;
}
}  // namespace std

#define fwrite write_or_lose
#include <fmt/format-inl.h>

namespace fmt::detail {
template dragonbox::decimal_fp<float> dragonbox::to_decimal(float) noexcept;
template dragonbox::decimal_fp<double> dragonbox::to_decimal(double) noexcept;
template std::locale locale_ref::get<std::locale>() const;
template thousands_sep_result<char> thousands_sep_impl(locale_ref);
template char decimal_point_impl(locale_ref);
}  // namespace fmt::detail
