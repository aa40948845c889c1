#include "analyses/density/density.h"

namespace patchcensus {

void DensitySums::add(const DensitySums& other) {
  with_data += other.with_data;
  for (size_t i = 0; i < classes.size(); ++i) classes[i] += other.classes[i];
  fad += other.fad;
  fac += other.fac;
}

void DensitySums::write(Writer& out) const {
  const auto put = [&](const Amount& amount) {
    out.number(amount.cells);
    out.wide_number(amount.size);
  };
  put(with_data);
  std::ranges::for_each(classes, put);
  out.wide_number(fad);
  out.wide_number(fac);
}

DensitySums DensitySums::read(Reader& in) {
  DensitySums sums;
  sums.with_data = {in.number(), in.wide_number()};
  for (Amount& amount : sums.classes) amount = {in.number(), in.wide_number()};
  sums.fad = in.wide_number();
  sums.fac = in.wide_number();
  return sums;
}

}  // namespace patchcensus
