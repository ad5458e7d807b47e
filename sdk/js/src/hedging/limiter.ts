const REPEATS_PER_ANSWER = 0.25;

/** A token bucket of repeated attempts. */
export class Limiter {
  constructor(
    private balance: number,
    public capacity: number,
    private readonly repeatsPerSecond: number,
    private updatedAt: number,
  ) {}

  recordAnswer(): void {
    this.balance = Math.min(this.balance + REPEATS_PER_ANSWER, this.capacity);
  }

  allowsRepeat(now: number): boolean {
    this.balance = Math.min(this.balance + (this.repeatsPerSecond * (now - this.updatedAt)) / 1000, this.capacity);
    this.updatedAt = now;
    return this.balance >= 1;
  }

  limitBalanceToHalf(): void {
    this.balance = Math.min(this.balance, this.capacity / 2);
  }

  recordRepeat(): void {
    this.balance--;
  }
}
