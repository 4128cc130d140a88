"""Regresses the cost of a transaction on the variants that were on. Usage: trial.py PREFIX RATE"""
import collections, glob, math, sys
slices = collections.defaultdict(lambda: [0, 0, 0, 0])
files = glob.glob(sys.argv[1] + '.*')
for name in files:
    for line in open(name):
        number, mode, cpu, done = map(int, line.split())
        s = slices[number]
        s[0] = mode; s[1] += cpu; s[2] += done; s[3] += 1
expected = int(sys.argv[2]) * 0.18
rows = [(m, math.log(c / d)) for _, (m, c, d, n) in sorted(slices.items()) if n == len(files) and .8 < d / expected < 1.2][12:]
# Take the machine's drift out.
rows = [(m, y - sorted(v for _, v in rows[max(0, i - 6):i + 7])[len(rows[max(0, i - 6):i + 7]) // 2], y) for i, (m, y) in enumerate(rows)]
effects = [0.0] * 12
for _ in range(8):
    for bit in range(12):
        sides = [[max(-.15, min(.15, y - sum(e * ((m >> b & 1) - .5) for b, e in enumerate(effects) if b != bit))) for m, y, _ in rows if m >> bit & 1 == side] for side in (0, 1)]
        if all(sides):
            effects[bit] = sum(sides[1]) / len(sides[1]) - sum(sides[0]) / len(sides[0])
print(len(rows), 'slices, %.0f us;' % math.exp(sum(r[2] for r in rows) / len(rows)), ' '.join('%d:%+.1f' % (b, 100 * e) for b, e in enumerate(effects)))
