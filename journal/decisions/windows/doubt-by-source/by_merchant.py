"""How often `certain` is false if a sampled span casts doubt only on its own merchant."""
import random


def window(dice: random.Random, direct: int, most: int, gated: int, each: int, kept: float) -> tuple[int, int]:
    counts = sorted((dice.randint(1, most) for _ in range(direct)), reverse=True)
    hidden = [dice.randint(1, 2 * each) for _ in range(gated)]
    doubted = sum(dice.random() < 1 - (1 - kept) ** count for count in hidden)
    certain = counts[:max(0, 100 - doubted)] if doubted else []
    hundredth = (sorted(counts + hidden, reverse=True) + [0] * 100)[99]
    return len(certain), sum(count < hundredth for count in certain)


for name, case in {"one outside caller": (300, 200, 1, 1, 1.0), "a gateway keeps 1 in 10": (40, 20, 5000, 10, 0.1),
                   "1 in 1,000, busy": (80, 200, 5000, 10, 0.001), "1 in 1,000, quiet": (40, 20, 5000, 10, 0.001)}.items():
    runs = [window(random.Random(seed), *case) for seed in range(200)]
    print(name, "certain:", sum(run[0] for run in runs) / 200, "of them false:", sum(run[1] for run in runs) / 200)
