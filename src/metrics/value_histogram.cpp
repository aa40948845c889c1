#include "metrics/value_histogram.h"

#include <algorithm>

namespace patchcensus {

void ValueHistogram::add_to_bucket(uint64_t prefix, uint64_t times) {
  if (slots_.empty()) rebuild(shift_);
  place({prefix, times});
  if (occupied_ > std::min(most_buckets_, slots_.size() / 2)) rebuild(shift_);
}

void ValueHistogram::place(const Bucket& bucket) {
  // Fibonacci hashing: the top bits of the product depend on all bits of the prefix.
  size_t at = bucket.prefix * 0x9e3779b97f4a7c15 >> std::countl_zero(slots_.size() - 1);
  while (slots_[at].count != 0 && slots_[at].prefix != bucket.prefix)
    at = (at + 1) & (slots_.size() - 1);
  occupied_ += slots_[at].count == 0 ? 1 : 0;
  slots_[at] = {bucket.prefix, slots_[at].count + bucket.count};
}

// Joins buckets until they are few enough, and leaves room for more.
void ValueHistogram::rebuild(int least_shift) {
  const std::vector<Bucket> buckets = sorted();
  const auto count_after = [&](int bits) {
    size_t count = buckets.empty() ? 0 : 1;
    for (size_t i = 1; i < buckets.size(); ++i) {
      count += (buckets[i].prefix ^ buckets[i - 1].prefix) >> bits != 0 ? 1 : 0;
    }
    return count;
  };
  int bits = least_shift - shift_;
  while (count_after(bits) > most_buckets_) ++bits;
  shift_ += bits;
  occupied_ = 0;
  slots_.assign(std::bit_ceil(2 * count_after(bits) + 16), {});
  for (const Bucket& bucket : buckets) place({bucket.prefix >> bits, bucket.count});
}

std::vector<ValueHistogram::Bucket> ValueHistogram::sorted() const {
  std::vector<Bucket> buckets;
  std::ranges::copy_if(slots_, std::back_inserter(buckets), &Bucket::count);
  std::ranges::sort(buckets, {}, &Bucket::prefix);
  return buckets;
}

void ValueHistogram::operator+=(const ValueHistogram& other) {
  most_buckets_ = std::max(most_buckets_, other.most_buckets_);
  below_ += other.below_;
  above_ += other.above_;
  if (other.shift_ > shift_) rebuild(other.shift_);
  for (const Bucket& bucket : other.slots_) {
    if (bucket.count != 0) add_to_bucket(bucket.prefix >> (shift_ - other.shift_), bucket.count);
  }
}

uint64_t ValueHistogram::count() const {
  uint64_t count = below_ + above_;
  for (const Bucket& bucket : slots_) count += bucket.count;
  return count;
}

std::optional<KeyRange> ValueHistogram::bucket_of_rank(uint64_t rank) const {
  if (rank < below_) return std::nullopt;
  uint64_t seen = below_;
  for (const Bucket& bucket : sorted()) {
    seen += bucket.count;
    if (rank < seen) return KeyRange{bucket.prefix << shift_, ((bucket.prefix + 1) << shift_) - 1};
  }
  return std::nullopt;
}

bool ValueHistogram::operator==(const ValueHistogram& other) const {
  return shift_ == other.shift_ && below_ == other.below_ && above_ == other.above_ &&
         sorted() == other.sorted();
}

void write(Writer& out, const ValueHistogram& histogram) {
  out.number(histogram.most_buckets_);
  out.number(histogram.shift_);
  out.number(histogram.below_);
  out.number(histogram.above_);
  const auto buckets = histogram.sorted();
  out.number(buckets.size());
  uint64_t last = 0;
  for (const auto& [prefix, count] : buckets) {
    out.number(prefix - std::exchange(last, prefix));
    out.number(count);
  }
}

ValueHistogram read_value_histogram(Reader& in) {
  ValueHistogram histogram(std::max<size_t>(in.number(), ValueHistogram::least_buckets));
  histogram.shift_ = static_cast<int>(in.number_up_to(62));
  const uint64_t last_prefix = UINT64_MAX >> histogram.shift_;
  histogram.below_ = in.number();
  histogram.above_ = in.number();
  uint64_t prefix = 0;
  for (size_t left = in.number_up_to(histogram.most_buckets_); left > 0 && in.ok(); --left) {
    prefix += in.number_up_to(last_prefix - prefix);
    const uint64_t count = in.number();
    if (in.require(count > 0)) histogram.add_to_bucket(prefix, count);
  }
  return histogram;
}

}  // namespace patchcensus
