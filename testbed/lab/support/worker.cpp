#include "support/worker.hpp"

#include <asio/read_until.hpp>
#include <iostream>

namespace vento::lab {

void Worker::wait_for_origin() {
  std::cout << "ready\n" << std::flush;
  origin_s_ = read_line().at("origin_s");
}

double Worker::get_time() const {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return static_cast<double>(now.tv_sec) + static_cast<double>(now.tv_nsec) / 1e9 - origin_s_;
}

void Worker::schedule_periodic(std::chrono::milliseconds interval, std::function<void()> callback) {
  tasks_.push_back({asio::steady_timer(context_), interval, std::move(callback)});
  arm_timer(tasks_.back());
}

void Worker::run_event_loop(const CommandHandler& handle_command) {
  // Each read fills the buffer's spare capacity, so this lets it empty a pipe.
  constexpr std::size_t kPipeCapacity = 65536;
  input_buffer_.reserve(kPipeCapacity);
  await_command(handle_command);
  context_.run();
}

Json Worker::read_line() {
  return take_line(asio::read_until(input_, asio::dynamic_buffer(input_buffer_), '\n'));
}

Json Worker::take_line(std::size_t length) {
  Json line = Json::parse(std::string_view(input_buffer_).substr(0, length));
  input_buffer_.erase(0, length);
  return line;
}

void Worker::await_command(const CommandHandler& handle_command) {
  const std::function handle_line = [this, &handle_command](std::error_code error, std::size_t length) {
    if (error) return context_.stop();
    // One command per turn of a busy event loop would fall behind, and traffic would go to released locators.
    for (; length > 0; length = input_buffer_.find('\n') + 1) handle_command(take_line(length));
    await_command(handle_command);
  };
  asio::async_read_until(input_, asio::dynamic_buffer(input_buffer_), '\n', handle_line);
}

void Worker::arm_timer(PeriodicTask& task) {
  task.timer.expires_after(task.interval);
  task.timer.async_wait([&task](std::error_code) {
    arm_timer(task);
    task.callback();
  });
}

int run_worker(const std::function<void(Worker&)>& body) noexcept {
  try {
    Worker worker;
    body(worker);
    return 0;
  } catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 2;
  }
}

}  // namespace vento::lab
