// What the transfers of one DataPath share.
#pragma once

#include "transfer/links.h"
#include "transfer/placer.h"
#include "transfer/scratch_pool.h"
#include "transfer/window.h"

namespace sluice::transfer {

struct Context {
  Context(io::Loop& on, wire::Credentials credentials)
      : loop(on), scratch(on), window(on), links(on, std::move(credentials)), placer(on, links) {}

  io::Loop& loop;
  ScratchPool scratch;
  Window window;
  Links links;
  Placer placer;
};

}  // namespace sluice::transfer
